#!/usr/bin/python3
"""A migration's source fails while nodes of 88abd4d and of this release share a pool (B3, U1).

reader: the source's agent is of 88abd4d. A backup's read there hangs once the destination writes.
writer: the migration was aborted after the destination's write. The source's queued writes get
EPERM when the leadership passes to a manager of 88abd4d and back.
--control restarts the same nodes with this release.
"""

import time

import nbd
from guest_harness import SOURCE, run_program, run_scenario

BLOCK = b"x" * 4096


def connect_client(uri):
    client = nbd.NBD()
    client.connect_uri(uri)
    return client


def wait_for_reply(client, cookie, timeout_seconds):
    """Returns "success", "timeout" or the name of the error."""
    deadline = time.monotonic() + timeout_seconds
    try:
        while not client.aio_command_completed(cookie):
            if time.monotonic() > deadline:
                return "timeout"
            client.poll(100)
    except nbd.Error as error:
        return error.errno
    return "success"


def run_test(environment, arguments):
    old_program = "flowdisk" if arguments.control else SOURCE / "build/release-88abd4d/flowdisk"
    cluster = environment.start_cluster()

    def restart_node(name, program):
        cluster.control_nodes("stop", name)
        run_program(program, "cluster", "start", name, "--dir", cluster.directory)
        cluster.run_command("wait")
        time.sleep(1)

    if arguments.variant == "reader":
        restart_node("host-0", old_program)
    cluster.run_command("disk", "create", "payments", "--size=64M", "--limit=100")
    source_uri = cluster.attach_disk("host-0", protocol="nbd")
    source = connect_client(source_uri)
    source.pread(len(BLOCK), 0)
    destination = connect_client(cluster.attach_disk("host-1", "--migrate", protocol="nbd"))
    destination.pwrite(BLOCK, 0)
    if arguments.variant == "reader":
        result = wait_for_reply(source, source.aio_pread(nbd.Buffer(len(BLOCK)), 0), 30)
        detachment = cluster.run_command("disk", "detach", "payments", "--host=host-0", check=False)
        return result != "success", (
            f"expected the backup's read within 30 s, got {result}; {detachment.stderr.strip()}"
        )
    source.shutdown()
    destination.shutdown()
    cluster.run_command("disk", "detach", "payments", "--host=host-1")
    writer = connect_client(source_uri)
    writer.pwrite(BLOCK, 0)
    cookies = [writer.aio_pwrite(BLOCK[:512], index * len(BLOCK)) for index in range(1000)]
    wait_for_reply(writer, cookies.pop(50), 30)
    restart_node("manager-0", old_program)
    restart_node("manager-0", "flowdisk")
    results = {wait_for_reply(writer, cookie, 30) for cookie in cookies}
    return results != {"success"}, f"expected only successful writes, got {sorted(results)}"


run_scenario(run_test, ["reader", "writer"])
