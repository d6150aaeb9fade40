"""The child process that keeps an agent's connections."""

import psutil


def find_agent(cluster, name="host-0"):
    return psutil.Process(
        next(node["pid"] for node in cluster.list_nodes() if node["name"] == name)
    )


def find_holder(ancestor):
    """ancestor is the psutil.Process of an agent, or of a program that has started one."""
    children = ancestor.children(recursive=True)
    (holder,) = (child for child in children if child.name() == "flowdisk-holder")
    return holder


def pause_agent_and_kill_holder(agent):
    """Leaves the psutil.Process `agent` paused, because a running one replaces its holder."""
    agent.suspend()
    find_holder(agent).kill()


def kill_agent_and_holder(cluster):
    """Closes the connections of host-0, so that its clients must reconnect."""
    pause_agent_and_kill_holder(find_agent(cluster))
    cluster.control("kill", "host-0")
