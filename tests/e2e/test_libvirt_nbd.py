"""A libvirt domain on an NBD socket: through `qemu:commandline`, as before the hook, or in a `disk`
element, with which the QEMU of libvirt 9 never reconnects."""

import re
import tempfile
from pathlib import Path

import pytest
from libvirt_host import LibvirtHost, write_domain
from local_cluster import get_socket_path, run_program
from test_vms import restart_agent
from virtual_machine import IMAGE_SIZE, GuestConsole, build_guest_image


def write_domain_with_disk_element(directory, socket_path):
    disk = (
        '<disk type="network" device="disk"><driver name="qemu" type="raw"/>'
        f'<source protocol="nbd"><host transport="unix" socket="{socket_path}"/></source>'
        '<target dev="vda" bus="virtio"/></disk>'
    )
    path = write_domain(directory)
    path.write_text(re.sub(r"<disk .*</disk>", disk, path.read_text(), flags=re.DOTALL))
    return path


def write_nbd_domain(directory, socket_path):
    arguments = [
        "-blockdev",
        f"nbd,node-name=nbd0,server.type=unix,server.path={socket_path},reconnect-delay=600",
        "-device",
        "virtio-blk-pci,drive=nbd0,bus=pcie.0,addr=0x10,bootindex=1,werror=stop,rerror=stop",
    ]
    command_line = (
        '<qemu:commandline xmlns:qemu="http://libvirt.org/schemas/domain/qemu/1.0">'
        + "".join(f'<qemu:arg value="{argument}"/>' for argument in arguments)
        + "</qemu:commandline>"
    )
    path = write_domain(directory)
    domain = re.sub(r"<disk .*</disk>", "", path.read_text(), flags=re.DOTALL)
    path.write_text(domain.replace("</domain>", f"{command_line}</domain>"))
    return path


@pytest.mark.parametrize("write_definition", [write_nbd_domain, write_domain_with_disk_element])
def test_libvirt_guest_survives_an_agent_restart(start_cluster, write_definition):
    cluster = start_cluster(servers=3, hosts=1, managers=1, etcd=1, set="libvirt_hook=true")
    uri = cluster.create_attached_disk("payments", size=IMAGE_SIZE)
    with tempfile.TemporaryDirectory(prefix="lv-") as path:
        directory = Path(path)
        run_program("qemu-img", "convert", "-n", "-O", "raw", build_guest_image(directory), uri)
        with LibvirtHost(directory, cluster, "host-0") as host:
            host.run_virsh("create", write_definition(directory, get_socket_path(uri)))
            console = GuestConsole(directory)
            console.wait_for_progress()
            restart_agent(cluster)
            console.wait_for_progress()
