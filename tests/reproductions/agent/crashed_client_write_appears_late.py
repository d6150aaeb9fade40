#!/usr/bin/python3
"""The write of a crashed client takes effect after its successor has read the sector.

A client sends writes and closes its socket without the replies, as a killed QEMU does. Once the
manager shows no client, a new client connects and reads each block twice. It is the only client and
writes nothing, but its first read returns the old contents and its second the dead client's.

--fault path: the host's direct paths drop packets, so it moves to a coordinator.
--fault server: one of two servers is down from before the writes until after the first reads.
--control: the same, and the first client sends no write.
"""

import time

from agent_pool import READ, WRITE, Cluster, NbdClient, run_main, wait_until

BLOCK_BYTES = 65536
BLOCK_COUNT = 3
MAX_ROUND_COUNT = 5


def add_arguments(parser):
    parser.add_argument("--fault", choices=["path", "server"], default="path")


def send_reads(client):
    return [client.send_request(READ, index * BLOCK_BYTES, 512) for index in range(BLOCK_COUNT)]


def receive_reads(client, cookies):
    replies = {cookie: data for cookie, _, data in (client.receive_reply() for _ in cookies)}
    return "".join(chr(replies[cookie][0]) for cookie in cookies)


def count_clients(cluster):
    return sum(entry["client_count"] for entry in cluster.run_json("disk", "show", "vm")["exports"])


def start_fault(cluster, fault):
    if fault == "path":
        cluster.control("cut-path", "host-0", "--path", "all", "--mode", "drop")
    else:
        cluster.control("kill", "server-1")
        time.sleep(5)


def end_fault(cluster, fault):
    if fault == "path":
        time.sleep(2)
        cluster.control("restore-path", "host-0")
    else:
        time.sleep(1)
        cluster.control("start", "server-1")


def run_test(arguments):
    with Cluster(servers=2 if arguments.fault == "server" else 3) as cluster:
        cluster.run("disk", "create", "vm", "--size", "1G")
        path = cluster.attach_disk("vm", "host-0")
        for round_count in range(1, MAX_ROUND_COUNT + 1):
            wait_until(lambda: cluster.run_json("status")["health"] == "ok", "health is ok")
            first_client = NbdClient(path)
            first_client.write_data(0, b"o" * BLOCK_BYTES * BLOCK_COUNT)
            time.sleep(1)
            start_fault(cluster, arguments.fault)
            for index in range(0 if arguments.control else BLOCK_COUNT):
                first_client.send_request(
                    WRITE, index * BLOCK_BYTES, BLOCK_BYTES, b"N" * BLOCK_BYTES
                )
            first_client.close()
            time.sleep(0.05)
            wait_until(lambda: count_clients(cluster) == 0, "the disk has no client")
            second_client = NbdClient(path)
            cookies = send_reads(second_client)
            end_fault(cluster, arguments.fault)
            first_contents = receive_reads(second_client, cookies)
            second_contents = receive_reads(second_client, send_reads(second_client))
            second_client.close()
            if first_contents != second_contents:
                break
    return (
        first_contents != second_contents,
        (
            "expected two reads by the only client to agree (o: old, N: crashed client's write);"
            f" got {first_contents}, then {second_contents} in round {round_count}"
        ),
    )


run_main(run_test, __doc__, add_arguments)
