#!/usr/bin/python3
"""`flowdisk wait` succeeds while an etcd member and a manager are down (O7, O18).

The documented rolling restart relies on it, so it goes on to the next etcd member and ends the
quorum.
--control stops a coordinator instead."""

from deployed_cluster import SetupError, log_message, run_script, wait_until


def run_scenario(pool, is_control):
    pool.start_pool()
    follower = next(
        name for name in pool.list_names("managers") if name != pool.run_json("status")["leader"]
    )
    names = ["coordinator-0"] if is_control else ["etcd-0", follower]
    for name in names:
        pool.stop_node(name)

    def list_disconnected():
        return sorted(
            node["name"] for node in pool.run_json("node", "list") if not node["connected"]
        )

    if not wait_until(lambda: list_disconnected() == sorted(names), 40):
        raise SetupError(f"node list shows {list_disconnected()} as disconnected")
    log_message(pool.run_command("node", "list").stdout)
    result = pool.wait_until_ready(5, check=False)
    return (
        result.returncode == 0,
        (
            f"expected 'flowdisk wait --timeout 5' to fail while {names} are "
            f"disconnected, got status {result.returncode}"
        ),
    )


run_script(run_scenario, etcd=3, managers=2, coordinators=1, hosts=0, server_size="64M")
