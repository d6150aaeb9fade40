#!/usr/bin/python3
"""One lost page of one device erases an acknowledged write on both servers (B1, D3).

The pool crashes just after a write is acknowledged. The first 4 KiB of one server's last commit
read as zeros afterwards, and its partner starts up to 15 s late. Recovery takes the zeros for the
end of the log.

--control leaves the page intact.
"""

from local_pool import (
    BLOCK_BYTES,
    LocalPool,
    crash_after_write,
    read_label,
    reconnect_nbd,
    run_script,
)


def main(is_control):
    with LocalPool() as pool:
        uri = pool.create_attached_disk("vm", "4M")
        nodes = list(pool.get_process_ids())
        locations = crash_after_write(pool, uri)
        damaged, partner = locations
        if not is_control:
            with open(pool.get_device_path(damaged), "r+b") as device:
                device.seek(locations[damaged][0])
                device.write(bytes(BLOCK_BYTES))
        pool.control("start", *(name for name in nodes if name != partner))
        handle = reconnect_nbd(uri)
        early_label = read_label(handle, timeout=15)
        pool.control("start", partner)
        pool.wait_until_ready()
        health = pool.get_status()["health"]
        pool.control("stop", damaged)
        final_label = read_label(handle)
        return (
            early_label not in ("new", "timeout") or final_label != "new",
            (
                f"expected 'new' or a wait, then 'new'; got '{early_label}' without the partner, "
                f"and '{final_label}' from the partner after its return (health: {health})"
            ),
        )


run_script(main)
