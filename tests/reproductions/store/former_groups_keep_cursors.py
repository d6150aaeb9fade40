#!/usr/bin/python3
"""A server keeps the catch-up cursor of each empty group that it has left (SPACE-38; S6, O21).

One of three servers is drained, and its used space is compared with that of its saved map.
--control first writes to every group.
"""

import base64
import json
import time

from local_pool import MIB, LocalPool, connect_nbd, poll_until, run_script

CURSOR_BYTES = 168
GROUP_COUNT = 96
MAP_COPY_COUNT = 3


def main(is_control: bool) -> tuple[bool, str]:
    with LocalPool(f"pool.group_count={GROUP_COUNT}", server_iops=0) as pool:

        def get_used_bytes() -> int:
            return pool.get_json("server", "show", "server-0")["used_bytes"]

        time.sleep(5)  # The servers exchange cursors for 4 s after a change of the map.
        if is_control:
            handle = connect_nbd(pool.create_attached_disk("vm", 32 * MIB))
            handle.pwrite(b"x" * 32 * MIB, 0)
        pool.run("server", "drain", "server-0", "--wait")
        pool.run("metadata", "backup", pool.root / "backup")
        entries = dict(json.loads((pool.root / "backup").read_text())["entries"])
        map_bytes = len(base64.b64decode(entries["/flowdisk/map"]))
        max_bytes = MAP_COPY_COUNT * map_bytes + CURSOR_BYTES
        # A server keeps an unneeded copy for 30 s.
        is_freed = poll_until(lambda: get_used_bytes() <= max_bytes, 50)
        return not is_freed, f"expected at most {max_bytes} used bytes, got {get_used_bytes()}"


run_script(main)
