#!/usr/bin/python3
"""B5: 64 clones of one image each reserve 25 IOPS, and write at that rate to the same 64 KiB of
their own disks, as equal guests do with a control file or the head of a log. The reservations are
40% of the pool's capacity. Every disk must get its rate.

With --control, the same image is imported 64 times instead.
"""

import os
import select
import time

import nbd
from field_steps import KIB, MIB, call_api, import_image, log_message, open_export
from local_pool import LocalPool, run_script

DISK_COUNT, RESERVATION_IOPS, HOT_OFFSET, BLOCK_BYTES = 64, 25, MIB, 4 * KIB
QUEUE_DEPTH = 16
WARM_UP_SECONDS, MEASURED_SECONDS = 15, 15


def run_writers(handles):
    """Returns each disk's completions per second after the warm-up."""
    buffer = nbd.Buffer.from_bytearray(bytearray(os.urandom(BLOCK_BYTES)))
    issued_counts, measured_counts = [0] * len(handles), [0] * len(handles)
    indexes = {handle.aio_get_fd(): index for index, handle in enumerate(handles)}
    start = time.monotonic()
    while (elapsed := time.monotonic() - start) < WARM_UP_SECONDS + MEASURED_SECONDS:
        for index, handle in enumerate(handles):
            due_count = elapsed * RESERVATION_IOPS - index / len(handles)
            while issued_counts[index] < due_count and handle.aio_in_flight() < QUEUE_DEPTH:
                handle.aio_pwrite(buffer, HOT_OFFSET + issued_counts[index] % 16 * BLOCK_BYTES)
                issued_counts[index] += 1
        for descriptor in select.select(list(indexes), [], [], 0.005)[0]:
            handle = handles[indexes[descriptor]]
            handle.poll(0)
            while True:
                try:
                    cookie = handle.aio_peek_command_completed()
                except nbd.Error:
                    break
                if cookie <= 0:
                    break
                handle.aio_command_completed(cookie)
                measured_counts[indexes[descriptor]] += elapsed >= WARM_UP_SECONDS
    return [count / MEASURED_SECONDS for count in measured_counts]


def main(is_control):
    with LocalPool(servers=8, server_iops=1000) as pool:
        image_path = pool.root / "image.raw"
        image_path.write_bytes(bytes(HOT_OFFSET) + os.urandom(64 * KIB))
        os.truncate(image_path, 64 * MIB)
        import_image(pool, "golden", image_path, "--format", "raw")
        pool.run("snapshot", "create", "golden@1")
        names = [f"vm-{index}" for index in range(DISK_COUNT)]
        if is_control:
            for name in names:
                import_image(
                    pool, name, image_path, "--format", "raw", "--reservation", RESERVATION_IOPS
                )
        else:
            disks = [
                {"name": name, "from": "golden@1", "reservation": RESERVATION_IOPS}
                for name in names
            ]
            call_api(pool, "POST", "/v1/bulk/create", {"disks": disks})
        handles = [open_export(pool.attach_disk(name)) for name in names]
        rates = run_writers(handles)
        status, flows = pool.get_status(), pool.get_json("flow", "list")
        log_message(f"capacity_iops {status['capacity_iops']}, health {status['health']}")
        causes = {(flow["status"], flow["reason"]) for flow in flows}
        log_message(f"flows: {causes}")
        missed_count = sum(rate < 0.95 * RESERVATION_IOPS for rate in rates)
        return missed_count > 0, (
            f"expected {RESERVATION_IOPS} IOPS for each of {DISK_COUNT} disks, got "
            f"{min(rates):.1f} to {max(rates):.1f}; {missed_count} disks are below 95%"
        )


run_script(main)
