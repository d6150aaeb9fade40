#!/usr/bin/python3
"""After a restore, a name attaches the disk that had it at the backup, without a refusal (O27, X5).

--variant inspect: after the backup, `db` is deleted and replaced. The earlier disk is recovered
as `db-old`, read and detached. --control does not attach `db-old`.
--variant rename: after the backup, `db` is deleted, and `copy` is deleted and recovered as `db`.
--control takes the backup after that.
"""

import time

from agent_pool import run_main
from operator_pool import Cluster, NbdClient


def create_written_disk(cluster, name, contents):
    cluster.run("disk", "create", name, "--size", "64M")
    client = NbdClient(cluster.attach_disk(name, "host-0"))
    client.write_data(0, contents.ljust(512))
    client.close()
    cluster.run("disk", "detach", name)


def read_contents(cluster, name):
    client = NbdClient(cluster.attach_disk(name, "host-0"))
    contents = client.read_data(0, 512).strip()
    client.close()
    cluster.run("disk", "detach", name)
    return contents


def inspect_earlier_disk(cluster, is_control):
    cluster.back_up_metadata()
    cluster.run("disk", "delete", "db")
    create_written_disk(cluster, "db", b"current disk")
    cluster.run("disk", "recover", "db", "--as", "db-old")
    if not is_control:
        read_contents(cluster, "db-old")


def rename_copy(cluster, is_control):
    create_written_disk(cluster, "copy", b"current disk")
    cluster.back_up_metadata()
    cluster.run("disk", "delete", "db")
    cluster.run("disk", "delete", "copy")
    cluster.run("disk", "recover", "copy", "--as", "db")
    read_contents(cluster, "db")
    if is_control:
        cluster.back_up_metadata()


VARIANTS = {"inspect": inspect_earlier_disk, "rename": rename_copy}


def run_test(arguments):
    with Cluster() as cluster:
        create_written_disk(cluster, "db", b"earlier disk")
        VARIANTS[arguments.variant](cluster, arguments.control)
        # The servers poll the revocations once per second.
        time.sleep(3)
        cluster.restore_metadata()
        time.sleep(4)
        expected = "expected a refusal or b'current disk' from 'disk attach db'"
        result = cluster.run("disk", "attach", "db", "--host", "host-0", check=False)
        if result.returncode != 0:
            return False, f"{expected}, got: {result.stderr.strip()}"
        contents = read_contents(cluster, "db")
        return contents != b"current disk", f"{expected}, got {contents}"


run_main(
    run_test,
    __doc__,
    lambda parser: parser.add_argument("--variant", choices=VARIANTS, default="inspect"),
)
