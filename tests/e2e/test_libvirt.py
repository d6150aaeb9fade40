"""Stored libvirt domains, operated with virsh through the packaged hook."""

import concurrent.futures
import contextlib
import socket
import subprocess
import tempfile
import threading
import time
import uuid
from pathlib import Path

import pytest
from libvirt_guest import LibvirtGuest
from libvirt_host import LibvirtHost, write_domain
from local_cluster import FLOWDISK, RELEASED_PROGRAM, connect_nbd, run_program, wait_until
from mock_manager import replace_first_manager
from test_vms import check_file_system, restart_agent
from virtual_machine import IMAGE_SIZE, GuestConsole, build_guest_image

HOST_NAMES = ("host-0", "host-1", "host-2")


@pytest.fixture
def directory():
    """Short enough for the paths of Unix sockets."""
    with tempfile.TemporaryDirectory(prefix="lv-") as path:
        yield Path(path)


@pytest.fixture
def cluster(start_cluster, request):
    program = getattr(request, "param", FLOWDISK)
    cluster = start_cluster(
        program, servers=3, hosts=3, managers=1, etcd=1, set="libvirt_hook=true"
    )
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


def test_hot_plugged_disk_has_its_serial_migrates_and_is_detached(cluster, directory, hosts):
    first, second, _ = hosts
    cluster.run("disk", "create", "logs", size="1G", serial="log-volume")
    guest = LibvirtGuest(directory, first)
    guest.run_command("true")
    assert "does not exist" in first.plug_disk("missing").stderr
    assert first.plug_disk("logs").returncode == 0
    (directory / "logs.xml").write_text(guest.disk_xml.replace("payments", "logs"))
    first.run_virsh("attach-device", "payments", directory / "logs.xml", "--persistent")
    assert guest.wait_for_device("vda") == "log-volume"
    expect_refusal(first.plug_disk("logs"), "has this disk already")
    assert not list(first.get_link_path().parent.glob("missing.*"))
    guest.write_text("vda", "plugged")
    guest.migrate_domain(second)
    assert guest.read_text("vda") == "plugged"
    expect_refusal(first.plug_disk("payments"), "does not run")
    cluster.run("disk", "detach", "logs", host="host-0", if_attached=True)
    assert cluster.run_json("disk", "show", "logs")["host"] == "host-1"
    second.run_virsh("destroy", "payments")
    assert cluster.run_json("disk", "show", "logs")["exports"] == []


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


@pytest.mark.parametrize("cluster", [RELEASED_PROGRAM], indirect=True)
def test_hook_works_with_the_nodes_of_the_previous_release(cluster, directory, hosts):
    first, second, third = hosts
    first.run_virsh("define", write_domain(directory))
    for command in ("start", "destroy", "start", "managedsave", "start"):
        first.run_virsh(command, "payments")
    first.migrate(second, "--live")
    assert list_exports(cluster) == [("host-1", 1)]
    image = directory / "payments.image"
    second.run_virsh("save", "payments", image)
    assert list_exports(cluster) == []
    third.run_virsh("restore", image)
    with connect_nbd(cluster.attach_disk("payments", "host-2")):
        third.run_virsh("save", "payments", image)
        third.run_virsh("restore", image)
    cluster.run("disk", "detach", "payments", force=True)
    third.run_virsh("save", "payments", image)
    expect_refusal(third.run_virsh("restore", image, check=False), "may be fenced")


def test_hook_links_the_pid_file_of_qemu(directory, hosts):
    hosts[0].run_virsh("create", write_domain(directory))
    link = hosts[0].get_link_path().with_suffix(".pid")
    pid_file = hosts[0].directory / link.readlink().relative_to("/")
    status = (pid_file.parent / "payments.xml").read_text()
    assert f"pid='{int(pid_file.read_text())}'" in status.partition("<domstatus")[2].split(">")[0]
    assert pid_file.stat().st_mode & 0o004
    hosts[0].run_virsh("destroy", "payments")
    assert not link.is_symlink()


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
    first.migrate(second, "--offline", "--persistent")
    marked = directory / "marked.xml"
    marked.write_text(second.run_virsh("dumpxml", "--inactive", "payments").stdout)
    second.run_virsh("undefine", "payments")
    expect_refusal(second.run_virsh("create", marked, check=False), 'attached to host "host-0"')
    copy.write_text(copy.read_text().replace("/run/flowdisk-", "/var/run/flowdisk-"))
    expect_refusal(first.run_virsh("create", copy, check=False), "is in use by domain")
    assert list_exports(cluster) == [("host-0", 1)]
    assert first.get_link_path().exists()


def test_domain_is_refused_while_another_vm_is_connected(cluster, directory, hosts):
    with socket.socket(socket.AF_UNIX) as other_vm:
        other_vm.connect(cluster.attach_disk("payments", protocol="vhost-user"))
        result = hosts[0].run_virsh("create", write_domain(directory), check=False)
    expect_refusal(result, "in use by another VM")


def test_domain_is_refused_while_the_writer_of_an_earlier_agent_runs(cluster, directory, hosts):
    uri = cluster.attach_disk("payments", protocol="nbd")
    domain = write_domain(directory)
    command = ["qemu-io", "-f", "raw", "-c", "write -P 7 4M 512", "-c", "sleep 600000", uri]
    with subprocess.Popen(command) as writer, connect_nbd(uri) as reader:
        try:
            wait_until(lambda: reader.pread(512, 4 << 20) == b"\7" * 512, "the write completes")
            for _ in range(2):
                cluster.control("stop", "host-0")
                cluster.control("start", "host-0")
                cluster.attach_disk("payments", protocol="nbd")
            expect_refusal(
                hosts[0].run_virsh("create", domain, check=False), "in use by another VM"
            )
        finally:
            writer.kill()
    # The reader's process still runs, and does not count.
    hosts[0].run_virsh("create", domain)


def test_saved_domain_is_restored_unless_it_was_fenced(cluster, directory, hosts):
    hosts[0].run_virsh("define", write_domain(directory))
    for command in ("start", "managedsave", "start"):
        hosts[0].run_virsh(command, "payments")
    cluster.run("disk", "detach", "payments", force=True)
    hosts[0].run_virsh("managedsave", "payments")
    expect_refusal(hosts[0].run_virsh("start", "payments", check=False), "may be fenced")
    hosts[0].run_virsh("start", "payments", "--force-boot")


@pytest.mark.parametrize("is_forced", [False, True])
def test_restore_after_an_admin_detachment_depends_on_force(cluster, directory, hosts, is_forced):
    hosts[0].run_virsh("define", write_domain(directory))
    for command in ("start", "destroy", "start"):
        hosts[0].run_virsh(command, "payments")
    # The reader makes the manager refuse the hook's detachment.
    with connect_nbd(cluster.attach_disk("payments")):
        hosts[0].run_virsh("managedsave", "payments")
    if is_forced:
        cluster.run("disk", "detach", "payments", force=True)
        cluster.run("disk", "detach", "payments", host="host-0")
        expect_refusal(hosts[0].run_virsh("start", "payments", check=False), "may be fenced")
        # A later export that ends without force does not clear the earlier one.
        cluster.attach_disk("payments")
    cluster.run("disk", "detach", "payments")
    result = hosts[0].run_virsh("start", "payments", check=not is_forced)
    if is_forced:
        expect_refusal(result, "may be fenced")


def test_image_of_a_fenced_vm_is_refused_on_another_host(cluster, directory, hosts):
    fenced, successor, third = hosts
    domain = write_domain(directory)
    fenced.run_virsh("create", domain)
    cluster.attach_disk("payments", "host-1", force=True)
    successor.run_virsh("create", domain)
    fenced.run_virsh("save", "payments", directory / "fenced.image")
    expect_refusal(fenced.run_virsh("create", domain, check=False), 'attached to host "host-1"')
    successor.run_virsh("save", "payments", directory / "successor.image")
    for host in (successor, third):
        result = host.run_virsh("restore", directory / "fenced.image", check=False)
        expect_refusal(result, "may be fenced")
    fenced.run_virsh("create", domain)
    fenced.run_virsh("destroy", "payments")
    for host in hosts:
        result = host.run_virsh("restore", directory / "fenced.image", check=False)
        expect_refusal(result, "may be fenced")

    cluster.run("disk", "detach", "payments", host="host-0")
    successor.run_virsh("restore", directory / "successor.image")
    successor.run_virsh("save", "payments", directory / "successor.image")
    third.run_virsh("restore", directory / "successor.image")
    assert list_exports(cluster) == [("host-2", 1)]


def test_restore_without_a_manager_needs_the_host_that_saved(cluster, directory, hosts):
    image = directory / "payments.image"
    hosts[0].run_virsh("create", write_domain(directory))
    cluster.control("kill", "manager-0")
    hosts[0].run_virsh("save", "payments", image)
    hosts[0].run_virsh("restore", image)
    cluster.control("start", "manager-0")
    cluster.attach_disk("payments", "host-1", force=True)
    cluster.control("kill", "manager-0")
    hosts[0].run_virsh("save", "payments", image)
    expect_refusal(hosts[1].run_virsh("restore", image, check=False), "no leading manager")


def test_fenced_image_is_refused_without_a_manager_on_the_host_that_saved(
    cluster, directory, hosts
):
    fenced, successor, _ = hosts
    domain = write_domain(directory)
    fenced.run_virsh("create", domain)
    cluster.attach_disk("payments", "host-1", force=True)
    successor.run_virsh("create", domain)
    fenced.run_virsh("save", "payments", directory / "fenced.image")
    cluster.control("kill", "manager-0")
    successor.run_virsh("save", "payments", directory / "successor.image")
    result = successor.run_virsh("restore", directory / "fenced.image", check=False)
    expect_refusal(result, "no leading manager")


def test_failed_start_keeps_a_host_that_has_saved_without_a_manager(cluster, directory, hosts):
    fenced, successor, _ = hosts
    fenced.run_virsh("create", write_domain(directory))
    cluster.attach_disk("payments", "host-1", force=True)
    cluster.control("kill", "manager-0")
    fenced.run_virsh("save", "payments", directory / "fenced.image")
    cluster.control("start", "manager-0")
    other_domain = write_domain(directory, "other")
    expect_refusal(
        fenced.run_virsh("create", other_domain, check=False), 'attached to host "host-1"'
    )
    result = successor.run_virsh("restore", directory / "fenced.image", check=False)
    expect_refusal(result, "may be fenced")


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
    with connect_nbd(cluster.attach_disk("payments", "host-0")):
        wait_until(lambda: list_exports(cluster) == [("host-0", 1)], "the reader is reported")
        expect_refusal(fenced.migrate(third, "--live", check=False), "may run a fenced VM")
    cluster.run("disk", "detach", "payments")
    expect_refusal(cluster.run("disk", "delete", "payments", check=False), "may run a fenced VM")

    fenced.run_virsh("destroy", "payments")
    successor.run_virsh("create", domain)
    successor.migrate(fenced, "--live")
    assert list_exports(cluster) == [("host-0", 1)]


def test_other_definition_does_not_fail_a_migration(cluster, directory, hosts):
    hosts[0].run_virsh("create", write_domain(directory))
    other = directory / "other.xml"
    other.write_text(
        "<domain type='qemu'><name>other</name><memory>65536</memory>"
        "<uuid>5d1c7a52-0f0e-4a55-9a0b-3f6d2f1b8c11</uuid><os><type>hvm</type></os></domain>"
    )
    with concurrent.futures.ThreadPoolExecutor() as executor:
        migration = executor.submit(hosts[0].migrate, hosts[1], "--live")
        while not migration.done():
            hosts[1].run_virsh("define", other)
        migration.result()


def test_domain_migrates_from_a_host_that_was_fenced(cluster, directory, hosts):
    for host in ("host-0", "host-1", "host-0"):
        cluster.attach_disk("payments", host, force=True)
    hosts[0].run_virsh("create", write_domain(directory))
    hosts[0].migrate(hosts[1], "--live")
    assert list_exports(cluster) == [("host-1", 1)]


def test_start_on_a_rebooted_fenced_host_is_refused(cluster, directory, hosts):
    cluster.attach_disk("payments", "host-0")
    cluster.control("kill", "host-0")
    cluster.attach_disk("payments", "host-1", force=True)
    peers = ("manager-0", "server-0", "server-1", "server-2")
    cluster.control("pause", *peers)
    with concurrent.futures.ThreadPoolExecutor() as executor:
        executor.submit(cluster.control, "start", "host-0")
        start = executor.submit(hosts[0].run_virsh, "create", write_domain(directory), check=False)
        time.sleep(2)
        cluster.control("resume", *peers)
        expect_refusal(start.result(), 'attached to host "host-1"')


def test_release_waits_until_a_restarted_agent_expects_no_client(cluster, directory, hosts):
    hosts[0].run_virsh("create", write_domain(directory))
    # The agent stores the existence of a client lazily, and at its orderly end.
    cluster.control("stop", "host-0")
    with concurrent.futures.ThreadPoolExecutor() as executor:
        destruction = executor.submit(hosts[0].run_virsh, "destroy", "payments")
        time.sleep(1)
        cluster.control("start", "host-0")
        destruction.result()
    assert list_exports(cluster) == []


@pytest.mark.parametrize(
    "old, new, message",
    [
        ('enabled="yes"', 'enabled="no"', "expected <reconnect enabled='yes'"),
        ('timeout="1"', 'timeout="0"', "expected <reconnect enabled='yes' timeout='1'/>"),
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


def test_hook_credential_needs_the_domain_of_a_used_disk(cluster, directory, hosts):
    def attach_as_third_hook(**body):
        context = cluster.create_tls_context("../hooks/host-2")
        body["host"] = "host-2"
        return cluster.send_request("POST", "/v1/disks/payments/attach", body, context=context)[0]

    other_uuid = str(uuid.uuid4())
    domain = write_domain(directory)
    hosts[0].run_virsh("create", domain)
    assert attach_as_third_hook(migrate=True) == 403
    assert attach_as_third_hook(migrate=True, domain_uuid=other_uuid) == 403
    hosts[0].run_virsh("destroy", "payments")
    assert attach_as_third_hook() == 403
    assert attach_as_third_hook(domain_uuid=other_uuid) == 403
    hosts[1].run_virsh("create", domain)
    hosts[1].run_virsh("destroy", "payments")

    # An admin gives the disk to another domain, which ends the access of the first.
    successor = write_domain(directory, "successor")
    expect_refusal(hosts[2].run_virsh("create", successor, check=False), "as an admin")
    cluster.attach_disk("payments", "host-2")
    hosts[2].run_virsh("create", successor)
    hosts[2].run_virsh("destroy", "successor")
    expect_refusal(hosts[1].run_virsh("create", domain, check=False), "as an admin")


def test_former_host_cannot_attach_the_disk_of_a_running_domain(cluster, directory, hosts):
    former, current, _ = hosts
    domain = write_domain(directory)
    former.run_virsh("create", domain)
    former.migrate(current, "--live")
    domain_uuid = current.run_virsh("domuuid", "payments").stdout.strip()
    body = {"host": former.name, "migrate": True, "domain_uuid": domain_uuid}
    context = cluster.create_tls_context(f"../hooks/{former.name}")
    assert (
        cluster.send_request("POST", "/v1/disks/payments/attach", body, context=context)[0] == 403
    )
    assert list_exports(cluster) == [(current.name, 1)]
    current.migrate(former, "--live")
    wait_until(lambda: [host.count_watchers() for host in hosts] == [1, 0, 0], "one watcher runs")


def test_watcher_repeats_a_request_that_the_leader_never_answers(cluster, directory, hosts):
    hosts[0].run_virsh("create", write_domain(directory))
    methods, test_end = [], threading.Event()

    def withhold_response(method):
        methods.append(method)
        test_end.wait()
        return 200, {}

    with replace_first_manager(cluster, withhold_response), contextlib.ExitStack() as stack:
        stack.callback(test_end.set)
        status = hosts[0].directory / "run/libvirt/qemu/run/payments.xml"
        job = "<job type='none' async='migration out'/>"
        status.write_text(status.read_text().replace("</domstatus>", f"{job}</domstatus>"))
        wait_until(lambda: len(methods) > 1, "the watcher repeats its request")


def test_domain_without_a_record_migrates_where_an_admin_has_attached(cluster, directory, hosts):
    cluster.attach_disk("payments")
    cluster.control("kill", "manager-0")
    hosts[0].run_virsh("create", write_domain(directory))
    cluster.control("start", "manager-0")
    expect_refusal(hosts[0].migrate(hosts[1], "--live", check=False), "host-1 --migrate' as an")
    cluster.attach_disk("payments", "host-1", migrate=True)
    hosts[0].migrate(hosts[1], "--live")
    hosts[1].migrate(hosts[2], "--live")
    assert list_exports(cluster) == [("host-2", 1)]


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
    expect_refusal(run_as_hook("disk", "attach", "payments", host="host-0"), "as an admin")
    cluster.attach_disk("payments", "host-0")
    cluster.run("disk", "detach", "payments")
    assert run_as_hook("disk", "attach", "payments", host="host-0").returncode == 0
    assert run_as_hook("disk", "detach", "payments", host="host-0").returncode == 0

    cluster_file = cluster.directory / "cluster.toml"
    cluster_file.write_text(cluster_file.read_text().replace("libvirt_hook = true", ""))
    cluster.run("config", "generate", cluster_file, output=cluster.directory)
    expect_refusal(run_as_hook("disk", "attach", "payments", host="host-0"), "revoked")
