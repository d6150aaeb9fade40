#!/usr/bin/python3
"""A metadata restore permanently disconnects VMs that were restarted after the backup (O27).

Each disk is detached and attached again on the same host after the backup. After the documented
restore, a server's report ends the backup's attachment while the host's inventory still waits in
the catalog writer's queue. The manager tells the connected host to remove the disk, and then adds
it again at NAME.sock. The VM's socket never returns.

--control leaves the attachments unchanged after the backup.
"""

from agent_pool import run_main
from restored_fleet import run_rounds


def run_test(arguments):
    def reattach_disks(fleet):
        if not arguments.control:
            fleet.detach_disks()
            fleet.attach_disks()

    return run_rounds(host_count=12, disk_count=2400, change_attachments=reattach_disks)


run_main(run_test, __doc__)
