#!/usr/bin/python3
"""The rollback of an agent to 88abd4d under that release's unit hangs a paused VM (U2, C6).

That unit has no `KillMode=process`, so systemd also sends SIGTERM to `flowdisk-holder`, unless the
package's prerm leaves a drop-in. This script sends the same signals. --control ends only the agent.
"""

import tempfile
import time
from pathlib import Path

import psutil
from guest_harness import SOURCE, run_program, run_scenario


def read_rollback_drop_ins():
    with tempfile.TemporaryDirectory() as root:
        directory = Path(root, "run/systemd/system")
        directory.mkdir(parents=True)
        script = SOURCE / "packaging/debian/prerm"
        run_program("env", f"DPKG_ROOT={root}", script, "upgrade", "0.2.0")
        return "".join(path.read_text() for path in directory.glob("flowdisk@.service.d/*.conf"))


def run_test(environment, arguments):
    cluster = environment.start_cluster(host_count=1)
    cluster.run_command("disk", "create", "payments", "--size=64M")
    guest = environment.start_guest(cluster.attach_disk("host-0"))
    guest.start_load(depth=16, read_percent=50)
    guest.execute_qmp("stop")
    nodes = cluster.get_json("cluster", "ps", "--dir", cluster.directory)
    [agent] = [psutil.Process(node["pid"]) for node in nodes if node["name"] == "host-0"]
    [holder] = agent.children()
    drop_ins = read_rollback_drop_ins()
    agent.terminate()
    if not arguments.control and "KillMode=process" not in drop_ins:
        holder.terminate()
    cluster.control_nodes("stop", "host-0")
    old_program = SOURCE / "build/release-88abd4d/flowdisk"
    run_program(old_program, "cluster", "start", "host-0", "--dir", cluster.directory)
    time.sleep(5)
    guest.execute_qmp("cont")
    try:
        output = guest.run_command("guest_io write /dev/vda 0x2000000 4096 1 0 1 1", 40)
    except TimeoutError:
        output = "no completion in 40 s"
    return "errors=0" not in output, f"expected the guest's write to complete, got {output}"


run_scenario(run_test)
