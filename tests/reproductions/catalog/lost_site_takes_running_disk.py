#!/usr/bin/python3
"""After docs/site-loss.md, "the disks that run at the remaining site are safe" from the lost site.

Site A has two etcd members, two managers, host-0 and some servers, and loses power. The operator
recovers site B, where a client writes on host-1. Site A boots while its link to B is down (B is
paused for that time), and takes that disk by force, as after a host's failure. The link returns.
--variant one-server, --variant no-server: site A has that many servers.
--variant unavailable: it has two, in two racks, so some groups have both copies there.
--control gives site A two servers in one failure domain."""

import contextlib
import shutil
import signal
import time

from deployed_cluster import NbdConnection, SetupError, log_message, run_script, wait_until
from local_pool import STRIPE_BYTES, get_option
from restore_steps import read_block, write_block

LOST_SERVER_COUNTS = {"no-server": 0, "one-server": 1, "unavailable": 2, "control": 2}
LOST_CONTROL_NODES = ["etcd-0", "etcd-1", "manager-0", "manager-1"]


def recover_site(pool, backup_path, lost_servers):
    for name in "manager-2", "etcd-2":
        pool.stop_node(name)
    for name in LOST_CONTROL_NODES:
        del pool.sections["etcd" if name.startswith("etcd") else "managers"][name]
    pool.generate_files("--force", check=False)
    pool.install_files("etcd-2", "manager-2")
    shutil.rmtree(pool.get_state_directory("etcd-2") / "etcd")
    config_path = pool.get_installed_directory("etcd-2") / "node.toml"
    pool.run_command("etcd", "bootstrap", "--config", config_path)
    pool.start_node("etcd-2")
    options = [f"--lost-server={name}" for name in lost_servers]
    pool.run_command("metadata", "restore", backup_path, *options, "--accept-data-loss")
    pool.start_node("manager-2")
    if not wait_until(lambda: any(h["connected"] for h in pool.run_json("host", "list")), 30):
        raise SetupError("host-1 did not connect to manager-2")


def find_available_offset(socket_path):
    for offset in range(0, 16 * STRIPE_BYTES, STRIPE_BYTES):
        connection = NbdConnection(socket_path, 3)
        with connection.socket, contextlib.suppress(TimeoutError):
            connection.execute_request(connection.READ, offset, 4096)
            return offset
    raise SetupError("none of the first 16 stripes is available")


def try_read(socket_path, offset):
    try:
        return read_block(socket_path, offset)
    except OSError as error:
        return f"no data: {error}"


def run_scenario(pool, is_control):
    variant = "control" if is_control else get_option("--variant", "one-server")
    lost_servers = ["server-0", "server-2"][: LOST_SERVER_COUNTS[variant]]
    lost_nodes = [*LOST_CONTROL_NODES, *lost_servers, "host-0"]
    for name, keys in pool.sections["servers"].items():
        keys["failure_domain"] = "a" if name in lost_servers and variant != "unavailable" else name
    pool.start_pool()
    path = pool.create_attached_disk("kept", "host-1")
    write_block(path, "before the loss")
    backup_path = pool.root / "metadata.json"
    pool.run_command("metadata", "backup", backup_path)
    old_config = shutil.copytree(pool.output_directory, pool.root / "old-pool") / "client.toml"
    time.sleep(2)
    for name in lost_nodes:
        pool.processes[name].send_signal(signal.SIGSTOP)
    for name in lost_nodes:
        pool.stop_node(name, signal.SIGKILL)

    recover_site(pool, backup_path, lost_servers)
    offset = find_available_offset(path)
    write_block(path, "host-1", offset)
    running_client = NbdConnection(path)
    time.sleep(10)
    log_message(f"site B has {pool.run_json('status')['unavailable_groups']} unavailable groups")

    site_b = list(pool.processes.values())
    for process in site_b:
        process.send_signal(signal.SIGSTOP)
    for name in lost_nodes:
        pool.start_node(name)
    time.sleep(5)
    arguments = "disk", "attach", "kept", "--host=host-0", "--force"
    result = pool.run_command(*arguments, config=old_config, check=False)
    log_message(f"attach at site A: {result.stdout.strip()} {result.stderr.strip()}")
    for process in site_b:
        process.send_signal(signal.SIGCONT)
    try:
        write_block(result.stdout.strip().partition("?socket=")[2], "host-0", offset)
        log_message("the write of host-0 is acknowledged")
    except OSError as error:
        log_message(f"the write of host-0 is not acknowledged: {error}")
    time.sleep(8)
    contents = try_read(path, offset)
    print(pool.run_command("disk", "show", "kept", check=False).stdout)
    if contents.startswith("no data"):
        pool.run_command("disk", "detach", "kept", "--force", check=False)
        uri = pool.run_command("disk", "attach", "kept", "--host=host-1", "--force").stdout.strip()
        path = uri.partition("?socket=")[2]
        contents += f"; after a new attachment: {try_read(path, offset)}"
    running_client.socket.close()
    return contents != "host-1", f"expected host-1 to read 'host-1', got '{contents}'"


run_script(run_scenario, etcd=3, managers=3, servers=4, hosts=2, server_size="128M")
