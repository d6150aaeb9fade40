#!/usr/bin/python3
"""After the printed steps for a change of the managers, a hook cannot start a domain (O19, C13).

--edit add: manager-1 is added, and later leads while manager-0 follows.
--edit api_address: manager-0 gets a new API port, and manager-1 leads.
--control also installs the hook's new client.toml and restarts the other manager.
"""

import shutil
import subprocess
import sys
import time

from deployed_cluster import run_script, wait_until
from printed_steps import follow_steps

DOMAIN_XML = """<domain><name>vm</name><uuid>0b3ad6f2</uuid><devices><disk type="vhostuser">
<source path="/run/flowdisk-libvirt/db.sock"><reconnect enabled="yes" timeout="1"/></source>
</disk></devices></domain>"""


def run_hook(pool, directory):
    """Runs 'prepare' with a private /run, in which the hook creates its links."""
    script = 'mount -t tmpfs tmpfs /run && exec "$0" libvirt-hook prepare --config "$1"'
    return subprocess.run(
        ["unshare", "--mount", "sh", "-c", script, pool.program, directory / "client.toml"],
        input=DOMAIN_XML,
        capture_output=True,
        text=True,
    )


def move_leadership(pool, leader, other):
    pool.stop_node(other)
    wait_until(lambda: pool.run_json("status")["leader"] == leader, 30)
    pool.start_node(other)
    pool.wait_until_ready()


def run_scenario(pool, is_control):
    changes_address = "api_address" in sys.argv
    if changes_address:
        pool.add_node("managers", "manager-1")
    pool.start_pool()
    pool.run_command("disk", "create", "db", "--size", "64M")
    hook_directory = pool.root / "hook"
    shutil.copytree(pool.output_directory / "hooks/host-0", hook_directory)
    if changes_address:
        manager = pool.sections["managers"]["manager-0"]
        manager["api_address"] = manager["address"] + ":8443"
    else:
        pool.add_node("managers", "manager-1")
    steps = pool.generate_files().stdout
    follow_steps(pool, steps, pause_seconds=2)
    if is_control or "hook" in steps:
        shutil.copytree(pool.output_directory / "hooks/host-0", hook_directory, dirs_exist_ok=True)
    if is_control:
        pool.install_files("manager-1")
        pool.restart_node("manager-1")
    move_leadership(pool, "manager-1", "manager-0")
    time.sleep(8)
    problems = [text for text in pool.run_json("status")["problems"] if "manager" in text]
    if changes_address:
        move_leadership(pool, "manager-0", "manager-1")
    result = run_hook(pool, hook_directory)
    return (
        result.returncode != 0 or bool(problems),
        f"expected status 0 from the hook and no problem of a manager, got {result.returncode} "
        f"{result.stderr.strip()!r} and {problems}",
    )


run_script(run_scenario, settings={"libvirt_hook": True})
