"""Runs QEMU as user nobody, directly or under a system libvirtd in namespaces. Needs root."""

import os
import shutil
import subprocess
import sys
from pathlib import Path

from guest_harness import SOURCE, kill_process, run_program, wait_until

VIRSH = ["virsh", "--connect", "qemu:///system"]
PRIVATE_DIRECTORIES = ["/run", "/etc/libvirt", "/var/lib", "/var/log", "/var/cache"]
QEMU_CONFIGURATION = """user = "nobody"
group = "root"
stdio_handler = "file"
security_driver = "none"
remember_owner = 0
cgroup_controllers = []
namespaces = []
"""


def start_system_libvirt(environment):
    """Call `enter_namespaces` first."""
    assert "FLOWDISK_HAS_NAMESPACES" in os.environ
    shutil.copytree(SOURCE / "packaging/libvirt", "/etc/libvirt/hooks/qemu.d")
    shutil.copytree(environment.cluster.directory / "hooks/host-0", "/etc/libvirt/flowdisk")
    Path("/etc/libvirt/qemu.conf").write_text(QEMU_CONFIGURATION)
    Path("/etc/libvirt/libvirtd.conf").write_text('auth_unix_rw = "none"\n')
    # libvirtd resolves its default account before it reads qemu.conf.
    for name, fields in [("passwd", "65533:65533::/:/bin/false"), ("group", "65533:")]:
        text = Path("/etc", name).read_text()
        Path("/run", name).write_text(f"{text}libvirt-qemu:x:{fields}\n")
        run_program("mount", "--bind", f"/run/{name}", f"/etc/{name}")
    [driver] = Path("/usr/lib").glob("*/libvirt/connection-driver/libvirt_driver_qemu.so")
    shutil.copy(driver, "/run")
    os.environ["LIBVIRT_DRIVER_DIR"] = "/run"
    process = subprocess.Popen(["/usr/sbin/libvirtd"])
    environment.cleanup.callback(kill_process, process)
    wait_until(Path("/run/libvirt/libvirt-sock").exists, "libvirtd", 30)


def install_unprivileged_qemu(environment):
    wrapper = environment.directory / "bin/qemu-system-x86_64"
    wrapper.parent.mkdir()
    wrapper.write_text(
        f"#!/bin/sh\nchmod g+rwx {environment.directory}/vm*\n"
        f"exec setpriv --reuid=65534 --regid={os.getgid()} --clear-groups "
        f'{shutil.which(wrapper.name)} "$@"\n'
    )
    wrapper.chmod(0o755)
    os.environ["PATH"] = f"{wrapper.parent}:{os.environ['PATH']}"


def start_group_cluster(environment):
    """Returns the vhost-user socket of the disk "payments"."""
    cluster = environment.start_cluster(
        "--set=libvirt_hook=true", "--set=socket_group_access=true", host_count=1
    )
    cluster.run_command("disk", "create", "payments", "--size=64M")
    socket_path = Path(cluster.attach_disk("host-0"))
    for directory in [environment.directory, cluster.directory, socket_path.parents[1]]:
        directory.chmod(0o750)
    return socket_path


def enter_namespaces():
    """Executes the script again, with private process ids and mounts."""
    if "FLOWDISK_HAS_NAMESPACES" not in os.environ:
        os.environ["FLOWDISK_HAS_NAMESPACES"] = "1"
        command = ["unshare", "--mount-proc", "--pid", "--kill-child", "sh", "-c", '"$@"; exit']
        os.execvp("unshare", [*command, "sh", sys.executable, *sys.argv])
    for directory in PRIVATE_DIRECTORIES:
        run_program("mount", "-t", "tmpfs", "-o", "mode=755", "none", directory)
