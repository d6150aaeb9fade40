#!/usr/bin/python3
"""The dashboard neither leaves a leader whose requests time out, nor links to another (O17).

--control kills the leader, so that its connections are refused."""

import contextlib
import importlib
import os
import signal
import sys
from types import SimpleNamespace

from deployed_cluster import log_message, run_script, wait_until

sys.path.append(os.environ["FLOWDISK_SOURCE"] + "/tests/e2e")
dashboard = importlib.import_module("test_dashboard")
open_page = contextlib.contextmanager(dashboard.page.__wrapped__)


def run_scenario(pool, is_control):
    pool.start_pool()
    status = pool.run_json("status")
    urls = [manager["url"] for manager in status["managers"]]
    cluster = SimpleNamespace(directory=pool.output_directory, list_manager_urls=lambda: urls)
    with open_page(cluster, pool.root) as page:
        page.get(status["dashboard_url"])
        dashboard.wait_for_text(page, "#summary", "leader " + status["leader"])
        if is_control:
            pool.stop_node(status["leader"], signal.SIGKILL)
        else:
            pool.processes[status["leader"]].send_signal(signal.SIGSTOP)
        leader_url = pool.run_json("status")["dashboard_url"]
        has_moved = bool(wait_until(lambda: page.current_url.startswith(leader_url), 30))
        log_message(dashboard.list_texts(page, "#connection-error"))
    return not has_moved, f"expected the page of the new leader in 30 s, got has_moved={has_moved}"


run_script(run_scenario, managers=2, hosts=0, server_size="64M")
