#!/usr/bin/python3
"""A leader that is paused across a restore takes over the new etcd cluster with its old state (O27,
O28).

Its transactions compare only the leader key's revision, and the new etcd cluster counts from 1
again. The script resumes the manager when the two numbers are equal, a window of 400 ms that it
finds with read-only etcdctl calls. The documented procedure says to stop every manager; this one
did not answer.

--control resumes it five revisions later.
"""

import json
import os
import signal
import subprocess
import time
import tomllib

from local_pool import LocalPool, SetupError, connect_nbd, create_block, read_label, run_script


def read_leader_revision(pool):
    address = tomllib.loads((pool.directory / "cluster.toml").read_text())["etcd"][0]["address"]
    node = pool.directory / "nodes/manager-0"
    output = subprocess.check_output(
        [
            "etcdctl",
            f"--endpoints=https://{address}",
            f"--cacert={node}/etcd-ca.crt",
            f"--cert={node}/etcd.crt",
            f"--key={node}/identity.key",
            "get",
            "/flowdisk/leader",
            "--keys-only",
            "--write-out=json",
        ],
        env=os.environ | {"ETCDCTL_API": "3"},
    )
    return json.loads(output)["kvs"][0]["mod_revision"]


def main(is_control):
    with LocalPool(managers=2) as pool:
        backup_path = pool.root / "metadata.json"
        pool.control("stop", "manager-1")
        pool.create_attached_disk("earlier", "4M")
        pool.run("metadata", "backup", backup_path)
        for index in range(80):
            pool.run("disk", "set-policy", "earlier", "--weight", index + 1)
        time.sleep(2)
        process_id = pool.get_process_ids()["manager-0"]
        pool.control("pause", "manager-0")
        time.sleep(0.5)
        target_revision = read_leader_revision(pool) + (5 if is_control else 0)

        pool.erase_etcd()
        pool.run("metadata", "restore", backup_path)
        pool.control("start", "manager-1")
        handle = connect_nbd(pool.create_attached_disk("later", "4M"))
        handle.pwrite(create_block("data"), 0)
        handle.shutdown()
        pool.run("disk", "detach", "later")
        deadline = time.monotonic() + 90
        while (
            revision := read_leader_revision(pool)
        ) < target_revision and time.monotonic() < deadline:
            time.sleep(0.01 if revision > target_revision - 4 else 0.3)
        os.kill(process_id, signal.SIGCONT)
        if revision != target_revision and not is_control:
            raise SetupError(
                f"the leader key skipped revision {target_revision}, and is at {revision}"
            )
        time.sleep(5)

        names = [disk["name"] for disk in pool.get_json("disk", "list")]
        create_status = pool.run("disk", "create", "later", "--size", "4M", check=False).returncode
        pool.control("stop", "manager-0", "manager-1")
        pool.control("start", "manager-0", "manager-1")
        time.sleep(8)
        print("problems after a restart of the managers:", pool.get_status()["problems"])
        print("orphans:", pool.run("orphan", "list", "--json", check=False).stdout.strip())
        pool.control("stop", "host-0")
        pool.control("start", "host-0")
        time.sleep(3)
        result = pool.run("disk", "attach", "later", "--host", "host-0", check=False)
        label = (
            read_label(connect_nbd(result.stdout.strip()))
            if result.returncode == 0
            else result.stderr.strip()
        )
        return (
            "later" not in names or label != "data",
            (
                "expected disk 'later' to be listed, its name to be refused and 'data'; got the"
                f" list {names}, status {create_status} from a second creation, and '{label}'"
            ),
        )


run_script(main)
