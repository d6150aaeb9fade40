#!/usr/bin/python3
"""Another disk fills the pool. A vhost-user guest's write waits, and fails when the VM is paused
(B3).

--control does not pause the VM. In both cases the other disk is then purged.
"""

import time

import nbd
from guest_harness import MIB, run_scenario


def run_test(environment, arguments):
    cluster = environment.start_cluster(host_count=1)
    cluster.run_command("disk", "create", "payments", "--size=64M", "--reservation=2000")
    guest = environment.start_guest(cluster.attach_disk("host-0"))
    cluster.run_command("disk", "create", "filler", "--size=1G")
    filler = nbd.NBD()
    filler.connect_uri(cluster.attach_disk("host-0", protocol="nbd", name="filler"))
    for offset in range(0, 512 * MIB, MIB):
        try:
            filler.pwrite(b"x" * MIB, offset)
        except nbd.Error as error:
            assert error.errno == "ENOSPC", error
    filler.shutdown()
    guest.run_command(
        "touch /result; (dd if=/bin/busybox of=/dev/vda bs=4k count=1 oflag=direct 2>&1; echo"
        " status $?) >/result &"
    )
    time.sleep(12)
    assert "status" not in guest.run_command("cat /result"), "the write did not wait"
    if not arguments.control:
        guest.execute_qmp("stop")
        guest.execute_qmp("cont")
    cluster.run_command("disk", "detach", "filler")
    cluster.run_command("disk", "delete", "filler", "--purge")
    time.sleep(12)
    output = guest.run_command("cat /result")
    return (
        "status 0" not in output,
        f"expected the write to complete once there is space, got {output!r}",
    )


run_scenario(run_test)
