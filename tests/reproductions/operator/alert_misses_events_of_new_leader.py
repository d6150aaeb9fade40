#!/usr/bin/python3
"""No packaged alert fires for a miss that a new leader stores before its first scrape (O16, B5).

Prometheus runs with the packaged rules and intervals. The servers pause for 5 s while no manager
runs, and the other manager then leads. --control keeps the managers running.
"""

import json
import os
import socket
import subprocess
import threading
import time
import tomllib
import urllib.request

from agent_pool import run_main
from operator_pool import Cluster, NbdClient, poll_until, wait_until


def start_prometheus(cluster):
    """Returns the process and its address."""
    urls = tomllib.loads((cluster.directory / "client.toml").read_text())["managers"]
    viewer = cluster.directory / "clients/viewer"
    job = {
        "job_name": "flowdisk",
        "scheme": "https",
        "tls_config": {
            "ca_file": f"{viewer}/ca.crt",
            "cert_file": f"{viewer}/identity.crt",
            "key_file": f"{viewer}/identity.key",
        },
        "static_configs": [{"targets": [url.removeprefix("https://") for url in urls]}],
    }
    config = {
        "global": {"scrape_interval": "15s", "evaluation_interval": "15s"},
        "rule_files": [os.environ["FLOWDISK_SOURCE"] + "/packaging/prometheus/alerts.yml"],
        "scrape_configs": [job],
    }
    (cluster.root / "prometheus.yml").write_text(json.dumps(config))
    with socket.create_server(("127.0.0.1", 0)) as listener:
        address = f"127.0.0.1:{listener.getsockname()[1]}"
    command = [
        "prometheus",
        "--config.file=prometheus.yml",
        "--storage.tsdb.path=metrics",
        f"--web.listen-address={address}",
    ]
    return subprocess.Popen(command, cwd=cluster.root, stderr=subprocess.DEVNULL), address


def query_series(address, name):
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with opener.open(f"http://{address}/api/v1/query?query={name}") as response:
        return [series["metric"] for series in json.load(response)["data"]["result"]]


def list_reservation_alerts(address):
    names = [labels["alertname"] for labels in query_series(address, "ALERTS")]
    return [name for name in names if "Reservation" in name]


def write_until(client, stop_event):
    while not stop_event.wait(0.002):
        client.write_data(0, b"A" * 4096)


def run_test(arguments):
    with Cluster(managers=2) as cluster:
        prometheus, address = start_prometheus(cluster)
        stop_event = threading.Event()
        try:
            cluster.run("disk", "create", "db", "--size", "64M", "--reservation", 100)
            client = NbdClient(cluster.attach_disk("db", "host-0"))
            threading.Thread(target=write_until, args=(client, stop_event), daemon=True).start()
            time.sleep(10)
            wait_until(lambda: query_series(address, "flowdisk_unmet_events_total"), "a scrape")
            managers = cluster.list_names("manager", "managers")
            follower = next(name for name in managers if name != cluster.get_status()["leader"])
            servers = cluster.list_names("server", "servers")
            if not arguments.control:
                cluster.control("kill", *managers)
            cluster.control("pause", *servers)
            time.sleep(5)
            cluster.control("resume", *servers)
            time.sleep(12)
            if not arguments.control:
                cluster.control("start", follower)
            events = wait_until(
                lambda: cluster.run_json("event", "list", "--type", "reservation_unmet"), "a miss"
            )
            alerts = poll_until(lambda: list_reservation_alerts(address), 60, interval=1)
            return not alerts, f"expected an alert for {len(events)} stored misses, got {alerts}"
        finally:
            stop_event.set()
            prometheus.terminate()
            prometheus.wait()


run_main(run_test, __doc__)
