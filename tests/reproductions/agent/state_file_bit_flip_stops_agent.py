#!/usr/bin/python3
"""One flipped bit in the host state file makes the agent exit at every start.

The checksum does not cover format_version (byte 1), and a higher version is a fatal error instead
of a corrupt file. --control flips the same bit of a byte in the middle of the file.
"""

from agent_pool import Cluster, NbdClient, connect_with_retries, run_main


def run_test(arguments):
    with Cluster() as cluster:
        cluster.run("disk", "create", "vm", "--size", "1G")
        path = cluster.attach_disk("vm", "host-0")
        NbdClient(path).write_data(0, b"a" * 512)
        cluster.control("kill", "host-0")
        state_files = (cluster.directory / "state" / "host-0").iterdir()
        (state_file,) = [
            file for file in state_files if file.suffix != ".new" and b"host-0" in file.read_bytes()
        ]
        contents = bytearray(state_file.read_bytes())
        contents[len(contents) // 2 if arguments.control else 1] ^= 0x10
        state_file.write_bytes(contents)
        for _ in range(3):
            cluster.control("start", "host-0", check=False)
            try:
                client = connect_with_retries(path, retry_seconds=5)
                assert client.read_data(0, 512) == b"a" * 512
                return False, "expected the agent to serve its disk, and it did"
            except OSError:
                pass
        last_line = (cluster.directory / "logs" / "host-0.log").read_text().splitlines()[-1]
        state = cluster.list_nodes()["host-0"]["state"]
    return (
        True,
        f"expected the agent to serve its disk; got state {state} after 3 starts: {last_line}",
    )


run_main(run_test, __doc__)
