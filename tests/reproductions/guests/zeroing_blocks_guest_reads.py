#!/usr/bin/python3
"""A guest that zeroes a range of a limited disk completes no request for over 10 s (L6, B3).

The guest issues BLKZEROOUT, as `blkdiscard -z` does, and reads a block outside of that range.
Each of the 1 GiB requests has its own write of 32 units in the limiter's queue.
--control writes with 4 requests of 256 KiB in flight instead.
"""

import time

from guest_harness import KIB, MIB, log_message, run_program, run_scenario

LIMIT, MAX_WAIT_SECONDS = 200, 10
ZEROING_SOURCE = """
#include <fcntl.h>
#include <linux/fs.h>
#include <sys/ioctl.h>
int main(void) {
  unsigned long range[] = {1UL << 30, 100UL << 30};
  return ioctl(open("/dev/vda", O_WRONLY), BLKZEROOUT, range);
}
"""


def run_test(environment, arguments):
    root = environment.directory / "initramfs"
    run_program("gcc", "-static", "-xc", "-o", root / "bin/zero_range", "-", input=ZEROING_SOURCE)
    run_program("sh", "-c", "find . | cpio --create --format newc >../initrd", cwd=root)
    cluster = environment.start_cluster(host_count=1)
    cluster.run_command("disk", "create", "payments", "--size=101G", f"--limit={LIMIT}")
    guest = environment.start_guest(cluster.attach_disk("host-0"))
    writes = f"guest_io write /dev/vda {MIB} {256 * KIB} 1000 {512 * KIB} 4 0"
    guest.run_command(f"{writes if arguments.control else 'zero_range'} >/dev/null &")
    time.sleep(2)
    log_message("in flight: " + guest.run_command("cat /sys/block/vda/inflight"))
    waits = []
    for _ in range(2):
        start_time = time.monotonic()
        guest.run_command("dd if=/dev/vda of=/dev/null bs=4k count=1 iflag=direct")
        waits.append(round(time.monotonic() - start_time, 1))
    log_message("in flight: " + guest.run_command("cat /sys/block/vda/inflight"))
    return max(waits) > MAX_WAIT_SECONDS, (
        f"expected a read to wait for 32 units ({32 / LIMIT} s), got {waits} s"
    )


run_scenario(run_test)
