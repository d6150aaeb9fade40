"""The metadata restore of docs/operations.md, and single-block I/O, for a Deployment."""

import shutil
import signal
import time

from deployed_cluster import NbdConnection, SetupError, wait_until

BLOCK_BYTES = 4096


def restore_metadata(pool, backup_path, members=None):
    """Bootstraps `members`, or all etcd members. Returns after the servers' scans for orphans."""
    members = members or pool.list_names("etcd")
    time.sleep(2)  # The servers store a revocation within a second.
    for name in pool.list_names("managers", "etcd"):
        pool.stop_node(name, signal.SIGKILL)
    for name in members:
        pool.install_files(name)
        shutil.rmtree(pool.get_state_directory(name) / "etcd")
        config_path = pool.get_installed_directory(name) / "node.toml"
        pool.run_command("etcd", "bootstrap", "--config", config_path)
    for name in members:
        pool.start_node(name)
    if not wait_until(lambda: pool.has_quorum(members[0]), 30):
        raise SetupError("etcd has no quorum after the bootstrap")
    pool.run_command("metadata", "restore", backup_path)
    for name in pool.list_names("managers"):
        pool.start_node(name)
    pool.run_command("status")
    time.sleep(4)


def attach_disk(pool, name, host, *options):
    """Returns the path of the NBD socket, or an empty string after a refusal."""
    result = pool.run_command("disk", "attach", name, "--host", host, *options, check=False)
    print(result.stderr, end="")
    return result.stdout.strip().partition("?socket=")[2]


def write_block(socket_path, text, offset=0):
    connection = NbdConnection(socket_path, 20)
    with connection.socket:
        data = text.encode().ljust(BLOCK_BYTES, b"\0")
        connection.execute_request(connection.WRITE, offset, BLOCK_BYTES, data)


def read_block(socket_path, offset=0):
    connection = NbdConnection(socket_path, 20)
    with connection.socket:
        data = connection.execute_request(connection.READ, offset, BLOCK_BYTES)
    return data.rstrip(b"\0").decode()
