#!/usr/bin/python3
"""A metadata restore permanently disconnects VMs that moved to another host after the backup (O27).

Each disk moves to the next host after the backup, and its former host's agent restarts. After the
documented restore, the former host connects first and gets the backup's attachment. The current
host's inventory then starts a release on the former host, during which the manager omits the disk
from the current host's complete update. That agent closes the export, and recreates it at
NAME.sock. The VM's socket never returns.

--control restarts the agents but leaves the attachments unchanged.
"""

from agent_pool import run_main
from restored_fleet import run_rounds


def run_test(arguments):
    def move_disks(fleet):
        if not arguments.control:
            fleet.detach_disks()
            fleet.host_offset += 1
            fleet.attach_disks()
        fleet.cluster.control("stop", *fleet.hosts)
        fleet.cluster.control("start", *fleet.hosts)
        fleet.cluster.run("wait", "--timeout", 60)

    return run_rounds(host_count=16, disk_count=160, change_attachments=move_disks)


run_main(run_test, __doc__)
