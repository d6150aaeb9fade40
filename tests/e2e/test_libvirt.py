"""Stored libvirt domains, operated with virsh through the packaged hook."""

import contextlib
import tempfile
from pathlib import Path

import pytest
from libvirt_host import LibvirtHost, write_domain
from local_cluster import FLOWDISK, run_program, wait_until
from test_vms import check_file_system, restart_agent
from virtual_machine import IMAGE_SIZE, GuestConsole, build_guest_image

HOST_NAMES = ("host-0", "host-1", "host-2")


@pytest.fixture
def directory():
    """Short enough for the paths of Unix sockets."""
    with tempfile.TemporaryDirectory(prefix="lv-") as path:
        yield Path(path)


@pytest.fixture
def cluster(start_cluster):
    cluster = start_cluster(servers=3, hosts=3, managers=1, etcd=1, set="libvirt_hook=true")
    cluster.run("disk", "create", "payments", size=IMAGE_SIZE)
    return cluster


@pytest.fixture
def hosts(cluster, directory):
    with contextlib.ExitStack() as stack:
        yield [stack.enter_context(LibvirtHost(directory, cluster, name)) for name in HOST_NAMES]


def list_exports(cluster):
    exports = cluster.run_json("disk", "show", "payments")["exports"]
    return [(item["host"], item["client_count"]) for item in exports]


def expect_refusal(result, text):
    assert result.returncode != 0 and text in result.stderr, result


def shut_down(host, console):
    host.run_virsh("shutdown", "payments")
    wait_until(lambda: host.get_state() == "shut off", "the guest has powered off")
    assert "guest: exit status 0" in console.read_console()
    assert "I/O error" not in console.read_console()
    (console.directory / "console.log").write_text("")


def test_guest_starts_migrates_grows_survives_a_crash_and_restarts(cluster, directory, hosts):
    first, second, _ = hosts
    uri = cluster.attach_disk("payments")
    run_program("qemu-img", "convert", "-n", "-O", "raw", build_guest_image(directory), uri)
    cluster.run("disk", "detach", "payments")
    console = GuestConsole(directory)

    first.run_virsh("define", write_domain(directory))
    first.run_virsh("start", "payments")
    console.wait_for_progress()
    assert "payments.sock" in first.run_virsh("domblklist", "payments").stdout
    for source, destination in ((first, second), (second, first)):
        source.migrate(destination, "--live", "--persistent", "--undefinesource")
        assert list_exports(cluster) == [(destination.name, 1)]
        assert not source.get_link_path().is_symlink()
        console.wait_for_progress()

    cluster.run("disk", "resize", "payments", size=2 * IMAGE_SIZE)
    console.wait_for_progress()
    assert f"disk size {2 * IMAGE_SIZE}." in console.read_console()
    restart_agent(cluster)
    console.wait_for_progress()

    shut_down(first, console)
    assert list_exports(cluster) == []
    first.run_virsh("start", "payments")
    console.wait_for_progress()
    assert "found the 8 files of the previous boot" in console.read_console()
    shut_down(first, console)
    check_file_system(cluster.attach_disk("payments"), directory)


def test_domain_starts_without_a_manager_where_its_disk_is_attached(cluster, directory, hosts):
    socket_path = cluster.attach_disk("payments", protocol="vhost-user")
    cluster.control("kill", "manager-0", "host-0")
    cluster.control("start", "host-0")
    hosts[0].run_virsh("define", write_domain(directory))
    for _ in range(2):
        hosts[0].run_virsh("start", "payments")
        assert str(hosts[0].get_link_path().readlink()) == socket_path
        hosts[0].run_virsh("destroy", "payments")
    result = hosts[1].run_virsh("create", directory / "payments.xml", check=False)
    expect_refusal(result, "no leading manager")


def test_second_guest_on_a_disk_is_refused(cluster, directory, hosts):
    first, second, _ = hosts
    first.run_virsh("define", write_domain(directory))
    first.run_virsh("start", "payments")
    copy = write_domain(directory, "copy")
    expect_refusal(first.run_virsh("create", copy, check=False), "is in use by domain")
    expect_refusal(second.run_virsh("create", copy, check=False), 'attached to host "host-0"')
    # libvirt calls the hook's "migrate" for this too.
    first.migrate(second, "--offline", "--persistent")
    expect_refusal(second.run_virsh("start", "payments", check=False), 'attached to host "host-0"')
    assert list_exports(cluster) == [("host-0", 1)]
    assert first.get_link_path().exists()


def test_aborted_migration_leaves_the_disk_on_the_source(cluster, directory, hosts):
    first, second, _ = hosts
    first.run_virsh("create", write_domain(directory))
    # The destination prepares the disk, and then cannot listen.
    channel = "--migrateuri=unix:///missing/socket"
    result = first.run_virsh("migrate", "--live", "payments", second.uri, channel, check=False)
    expect_refusal(result, "/missing/socket")
    assert list_exports(cluster) == [("host-0", 1)]
    first.migrate(second, "--live")
    assert list_exports(cluster) == [("host-1", 1)]


def test_fenced_guest_reaches_no_later_attachment(cluster, directory, hosts):
    fenced, successor, third = hosts
    domain = write_domain(directory)
    fenced.run_virsh("create", domain)
    cluster.attach_disk("payments", "host-1", force=True)
    expect_refusal(fenced.migrate(successor, "--live", check=False), "migrates is fenced")
    cluster.attach_disk("payments", "host-1")
    successor.run_virsh("create", domain)
    expect_refusal(fenced.migrate(third, "--live", check=False), "may run a fenced VM")
    expect_refusal(successor.migrate(fenced, "--live", check=False), "already active")
    assert list_exports(cluster) == [("host-1", 1)]

    successor.run_virsh("destroy", "payments")
    cluster.attach_disk("payments", "host-0")
    assert fenced.get_state() == "running"
    assert fenced.get_link_path().is_symlink() and not fenced.get_link_path().exists()
    expect_refusal(fenced.migrate(third, "--live", check=False), "may run a fenced VM")
    assert list_exports(cluster) == [("host-0", 0)]

    fenced.run_virsh("destroy", "payments")
    successor.run_virsh("create", domain)
    successor.migrate(fenced, "--live")
    assert list_exports(cluster) == [("host-0", 1)]


@pytest.mark.parametrize(
    "old, new, message",
    [
        ('enabled="yes"', 'enabled="no"', "expected <reconnect enabled='yes'"),
        ('type="vhostuser"', 'type="network"', "expected <disk type='vhostuser'>"),
        ("payments.sock", "payments.vblk", "expected /run/flowdisk-libvirt/DISK.sock"),
        ("payments.sock", "a/b.sock", "expected /run/flowdisk-libvirt/DISK.sock"),
        ("</domain>", "", "expected the XML of a libvirt domain"),
    ],
)
def test_hook_names_the_fault_of_a_domain(directory, old, new, message):
    domain = write_domain(directory).read_text().replace(old, new)
    result = run_program(FLOWDISK, "libvirt-hook", "prepare", input=domain, check=False)
    expect_refusal(result, message)


def test_hook_needs_no_configuration_for_other_domains(directory):
    domain = write_domain(directory).read_text().replace("flowdisk-libvirt", "other")
    for operation in ("migrate", "prepare", "release"):
        assert run_program(FLOWDISK, "libvirt-hook", operation, input=domain).stdout == ""


def test_hook_credential_acts_on_its_own_host_only(cluster):
    def run_as_hook(*arguments, **options):
        config = cluster.directory / "hooks/host-0/client.toml"
        return cluster.run(*arguments, config=config, check=False, **options)

    cluster.attach_disk("payments", "host-1")
    for arguments, options in [
        (("disk", "attach", "payments"), {"host": "host-2", "migrate": True}),
        (("disk", "attach", "payments"), {"host": "host-0", "force": True}),
        (("disk", "detach", "payments"), {"host": "host-1"}),
        (("disk", "detach", "payments"), {"host": "host-0", "force": True}),
        (("disk", "detach", "payments"), {}),
        (("disk", "delete", "payments"), {}),
        (("disk", "resize", "payments"), {"size": "1G"}),
        (("disk", "list"), {}),
    ]:
        expect_refusal(run_as_hook(*arguments, **options), "certificate")
    bulk = {"attachments": [{"disk": "payments", "host": "host-0", "force": True}]}
    context = cluster.create_tls_context("../hooks/host-0")
    assert cluster.send_request("POST", "/v1/bulk/attach", bulk, context=context)[0] == 403
    assert list_exports(cluster) == [("host-1", 0)]

    cluster.run("disk", "detach", "payments")
    assert run_as_hook("disk", "attach", "payments", host="host-0").returncode == 0
    assert run_as_hook("disk", "detach", "payments", host="host-0").returncode == 0

    cluster_file = cluster.directory / "cluster.toml"
    cluster_file.write_text(cluster_file.read_text().replace("libvirt_hook = true", ""))
    cluster.run("config", "generate", cluster_file, output=cluster.directory)
    expect_refusal(run_as_hook("disk", "attach", "payments", host="host-0"), "revoked")
