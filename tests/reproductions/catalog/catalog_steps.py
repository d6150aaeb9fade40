"""Disk operations and the documented metadata restore, for a LocalPool."""

import collections
import time

from local_pool import STRIPE_BYTES, connect_nbd, create_block, read_labels, wait_until

DISK_SIZE = "8M"
OFFSETS = range(0, 64 * STRIPE_BYTES, STRIPE_BYTES)


def write_blocks(uri, label, offsets=OFFSETS):
    handle = connect_nbd(uri)
    for offset in offsets:
        handle.pwrite(create_block(label), offset)
    handle.shutdown()


def count_labels(uri, offsets=OFFSETS, timeout=15):
    """Returns {label: block count} of the blocks at `offsets`."""
    return dict(collections.Counter(read_labels(connect_nbd(uri), offsets, timeout)))


def attach_and_count_labels(pool, name):
    """Returns the result of `count_labels`, or the error of a refused attachment."""
    attachment = pool.run("disk", "attach", name, "--host", "host-0", check=False)
    if attachment.returncode != 0:
        return attachment.stderr.strip()
    return count_labels(attachment.stdout.strip())


def run_until_success(pool, *arguments):
    """Repeats a command that is refused until the hosts or servers have reported."""
    wait_until(
        lambda: pool.run(*arguments, check=False).returncode == 0, f"{arguments} succeeds", 20
    )


def detach_disk(pool, name):
    run_until_success(pool, "disk", "detach", name)


def back_up_metadata(pool):
    pool.run("metadata", "backup", pool.root / "metadata.json")


def restore_metadata(pool):
    """Steps 1 to 3 of the restore. The caller starts the manager."""
    pool.control("stop", "manager-0")
    pool.erase_etcd()
    pool.run("metadata", "restore", pool.root / "metadata.json")


def start_manager(pool):
    pool.control("start", "manager-0")
    pool.wait_until_ready()
    time.sleep(2)
