#!/usr/bin/python3
"""A vhost-user read passes an earlier overlapping write of its queue (docs/vhost-user.md, order).

One queue has two writes and then a read of one block. --control omits the first write.
"""

from agent_pool import Cluster, run_main, wait_until
from vhost_front_end import DATA_OFFSET, FrontEnd

BLOCK_BYTES = 4096


def run_test(arguments):
    with Cluster(hosts=1) as cluster:
        cluster.run("disk", "create", "vm", "--size=64M")
        result = cluster.run("disk", "attach", "vm", "--host=host-0", "--protocol=vhost-user")
        front_end = FrontEnd(result.stdout.strip())
        front_end.start_queue()
        for version in [2] if arguments.control else [1, 2]:
            address = DATA_OFFSET + version * BLOCK_BYTES
            front_end.memory[address : address + BLOCK_BYTES] = bytes([version]) * BLOCK_BYTES
            front_end.add_request(0, BLOCK_BYTES, address, is_write=True)
        front_end.submit_read(0, BLOCK_BYTES)
        wait_until(
            lambda: front_end.get_completion_count() == front_end.request_count, "all completions"
        )
        version = front_end.memory[DATA_OFFSET]
    return version != 2, f"expected the read to return version 2, got version {version}"


run_main(run_test, __doc__)
