#!/usr/bin/python3
"""After the socket directory is deleted, a plain `disk attach` disconnects the running VM for good.

The agent does not recreate the directory, so the sockets stay missing and the export counts as
failed, although the connected VM works. `disk attach` to the same host, the documented way to get
the URI, then starts a new export without --force and closes the VM's connection. Its path never
returns.
--control deletes only the socket files.
"""

import shutil
import time
from pathlib import Path

from agent_pool import Cluster, NbdClient, run_main


def run_test(arguments):
    with Cluster() as cluster:
        cluster.run("disk", "create", "vm", "--size", "1G")
        path = Path(cluster.attach_disk("vm", "host-0"))
        client = NbdClient(str(path))
        if arguments.control:
            path.unlink()
            path.with_suffix(".vblk").unlink()
        else:
            shutil.rmtree(path.parent)
        time.sleep(8)
        is_recreated = path.exists()
        client.write_data(0, b"a" * 512)
        result = cluster.run("disk", "attach", "vm", "--host", "host-0", check=False)
        path.parent.mkdir(mode=0o700, exist_ok=True)
        time.sleep(4)
        try:
            client.write_data(0, b"b" * 512)
            is_connected = True
        except OSError:
            is_connected = False
        has_path = path.exists()
    return (
        not (is_connected and has_path),
        (
            f"expected the VM to keep its connection and path; got connected: {is_connected},"
            f" socket recreated within 8 s: {is_recreated}, path exists after mkdir: {has_path},"
            f" exit status of attach: {result.returncode}"
        ),
    )


run_main(run_test, __doc__)
