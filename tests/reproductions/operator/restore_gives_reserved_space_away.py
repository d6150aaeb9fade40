#!/usr/bin/python3
"""S11, S12: the reserved space of an attached disk survives a metadata restore.

The disk `payments` gets its reserved space after the backup. A thin disk has filled the rest of the
pool, and repeats its write after each ENOSPC, as a vhost-user guest does. The managers start 10 s
after `metadata restore`. Every sector of `payments` is then written.
--snapshot has the reservation in the backup. The disk is then written and gets a snapshot, in a
pool without the rebuild reserve. --control takes the backup last."""

import errno
import shutil
import signal
import sys
import threading
import time

from deployed_cluster import NbdConnection, SetupError, log_message, run_script, wait_until

MIB = 1 << 20
HAS_SNAPSHOT = "--snapshot" in sys.argv
RESERVED_MIB = 96 if HAS_SNAPSHOT else 128
MANAGER_START_DELAY_SECONDS = 10


class Filler:
    """Writes new data without end, and repeats a write 0.2 s after ENOSPC."""

    def __init__(self, socket_path):
        self.connection = NbdConnection(socket_path)
        self.written_mib, self.refusal_count = 0, 0
        threading.Thread(target=self.write_data, daemon=True).start()

    def write_data(self):
        while True:
            try:
                offset = self.written_mib * MIB
                self.connection.execute_request(NbdConnection.WRITE, offset, MIB, b"f" * MIB)
                self.written_mib += 1
            except OSError as error:
                if error.errno != errno.ENOSPC:
                    return
                self.refusal_count += 1
                time.sleep(0.2)


def write_disk(socket_path):
    """Returns the first failure, or None."""
    connection = NbdConnection(socket_path, 20)
    with connection.socket:
        for index in range(RESERVED_MIB):
            try:
                connection.execute_request(connection.WRITE, index * MIB, MIB, b"p" * MIB)
            except TimeoutError:
                return f"no reply within 20 s at {index} MiB"
            except OSError as error:
                return f"{error} at {index} MiB"
    return None


def restore_metadata(pool, backup_path):
    for name in pool.list_names("managers", "etcd"):
        pool.stop_node(name, signal.SIGKILL)
    shutil.rmtree(pool.get_state_directory("etcd-0") / "etcd")
    config_path = pool.get_installed_directory("etcd-0") / "node.toml"
    pool.run_command("etcd", "bootstrap", "--config", config_path)
    pool.start_node("etcd-0")
    pool.run_command("metadata", "restore", backup_path)
    time.sleep(MANAGER_START_DELAY_SECONDS)
    pool.start_node("manager-0")
    pool.wait_until_ready()


def run_scenario(pool, is_control):
    pool.start_pool()
    backup_path = pool.root / "metadata.json"
    payments_path = pool.create_attached_disk("payments", size=f"{RESERVED_MIB}M")
    filler_path = pool.create_attached_disk("filler", size="4G")
    pool.run_command("metadata", "backup", backup_path)
    pool.run_command("disk", "reserve-space", "payments")
    if HAS_SNAPSHOT:
        pool.run_command("metadata", "backup", backup_path)
        if failure := write_disk(payments_path):
            raise SetupError(failure)
        pool.run_command("snapshot", "create", "payments@nightly")
    if is_control:
        pool.run_command("metadata", "backup", backup_path)
    filler = Filler(filler_path)
    if not wait_until(lambda: filler.refusal_count >= 15, 60):
        raise SetupError("the thin disk did not fill the pool")
    log_message(f"the thin disk gets ENOSPC at {filler.written_mib} MiB")

    restore_metadata(pool, backup_path)
    time.sleep(3)
    is_reserved = pool.run_json("disk", "show", "payments")["reserve_space"]
    log_message(f"the thin disk has {filler.written_mib} MiB; reserve_space is {is_reserved}")
    failure = write_disk(payments_path)
    return bool(failure), f"expected {RESERVED_MIB} MiB of writes, got {failure or 'no error'}"


run_script(run_scenario, pool_settings={"rebuild_reserve": not HAS_SNAPSHOT})
