"""Checks the metrics and the alert rules with Prometheus and promtool."""

import contextlib
import http.client
import json
import re
import shutil
import socket
import subprocess
from urllib.parse import urlencode, urlsplit

import nbd
import yaml
from local_cluster import REPOSITORY, connect_nbd, wait_until

CONFIGURATION_DIRECTORY = REPOSITORY / "packaging/prometheus"
RULE_FILE = CONFIGURATION_DIRECTORY / "alerts.yml"
RULES = yaml.safe_load(RULE_FILE.read_text())["groups"][0]["rules"]

# By alert: a metric, and its samples without and with the fault, in promtool's notation.
FAULTS = {
    "FlowdiskNoLeader": ("flowdisk_manager_leader", "1+0", "0+0"),
    "FlowdiskManagerDown": ("up", "1+0", "0+0"),
    "FlowdiskGroupsUnavailable": ("flowdisk_unavailable_groups", "0+0", "3+0"),
    "FlowdiskCopiesShareMachine": ("flowdisk_colocated_groups", "0+0", "3+0"),
    "FlowdiskGroupsDegraded": ("flowdisk_degraded_groups", "0+0", "3+0"),
    "FlowdiskReservationUnmet": ("flowdisk_flow_unmet", "_", "1+0"),
    "FlowdiskReservationWasUnmet": ("flowdisk_last_unmet_event_timestamp_seconds", "5+0", "5+60"),
    "FlowdiskRequestsFail": ("flowdisk_failing_flows", "0+0", "1+0"),
    "FlowdiskDisksStalled": ("flowdisk_stalled_flows", "0+0", "1+0"),
    "FlowdiskLongWaits": ("flowdisk_longest_wait_seconds", "4+0", "6+0"),
    "FlowdiskOvercommitted": ("flowdisk_reserved_iops", "89+0", "91+0"),
    "FlowdiskNoFailoverHeadroom": ("flowdisk_survives_server_loss", "1+0", "0+0"),
    "FlowdiskFlowsUnknown": ("flowdisk_flows", "0+0", "2+0"),
    "FlowdiskServerDown": ("flowdisk_server_up", "1+0", "0+0"),
    "FlowdiskServerNearlyFull": ("flowdisk_server_used_bytes", "79+0", "81+0"),
    "FlowdiskNoRebuildSpace": ("flowdisk_has_rebuild_space", "1+0", "0+0"),
    "FlowdiskCorruptData": ("flowdisk_server_corrupt_extents_total", "2+0", "2+1"),
    "FlowdiskHostRedirected": ("flowdisk_host_redirected", "0+0", "1+0"),
    "FlowdiskHostWithoutRoute": ("flowdisk_host_has_routes", "1+0", "0+0"),
    "FlowdiskHostStateFileUnusable": ("flowdisk_host_state_file_usable", "1+0", "0+0"),
    "FlowdiskCertificateExpiring": (
        "flowdisk_certificate_expiry_timestamp_seconds",
        f"{31 * 86400}+0",
        f"{29 * 86400}+0",
    ),
    "FlowdiskVersionsDiffer": ("flowdisk_node_info", "_", "1+0"),
    "FlowdiskOrphans": ("flowdisk_orphans", "0+0", "1+0"),
    "FlowdiskCoordinatorDown": ("flowdisk_coordinator_connected", "1+0", "0+0"),
}


def make_rule_test(alert):
    """Returns a promtool test in which only `alert` fires."""
    samples = {"flowdisk_capacity_iops": "100+0", "flowdisk_server_free_bytes": "20+0"}
    for name, (metric, healthy, faulty) in FAULTS.items():
        samples[metric] = faulty if name == alert else healthy
    labels = '{job="flowdisk", instance="a", status="unknown"}'
    return {
        "interval": "1m",
        "input_series": [
            {"series": metric + labels, "values": f"{values}x20"}
            for metric, values in samples.items()
        ]
        + [{"series": 'flowdisk_node_info{job="flowdisk", version="1"}', "values": "1+0x20"}],
        "promql_expr_test": [
            {
                "expr": 'count by (alertname) (ALERTS{alertstate="firing"})',
                "eval_time": "20m",
                "exp_samples": [{"labels": f'{{alertname="{alert}"}}', "value": 1}],
            }
        ],
    }


def test_each_fault_fires_its_alert_and_no_other(tmp_path):
    tests = [make_rule_test(rule["alert"]) for rule in RULES]
    path = tmp_path / "tests.yml"
    path.write_text(yaml.safe_dump({"rule_files": [str(RULE_FILE)], "tests": tests}))
    subprocess.run(["promtool", "test", "rules", path], check=True)


def test_alerts_fire_for_what_precedes_the_first_scrape_of_a_new_leader(tmp_path):
    tests = []
    for alert, before, after in [
        ("FlowdiskReservationWasUnmet", 0, 890),
        ("FlowdiskCorruptData", 2, 3),
    ]:
        metric = FAULTS[alert][0]
        test = make_rule_test(alert)
        test["input_series"] = [
            {"series": metric + '{instance="a"}', "values": f"{before}+0x13 stale"},
            {"series": metric + '{instance="b"}', "values": f"_x15 {after}+0x5"},
        ]
        tests.append(test)
    path = tmp_path / "tests.yml"
    path.write_text(yaml.safe_dump({"rule_files": [str(RULE_FILE)], "tests": tests}))
    subprocess.run(["promtool", "test", "rules", path], check=True)


@contextlib.contextmanager
def run_prometheus(cluster, directory):
    """Runs the packaged configuration, and yields a function that evaluates a query."""
    configuration = yaml.safe_load((CONFIGURATION_DIRECTORY / "prometheus.yml").read_text())
    configuration["global"] = {"scrape_interval": "1s", "evaluation_interval": "1s"}
    urls = [urlsplit(url) for url in cluster.list_manager_urls()]
    configuration["scrape_configs"][0]["static_configs"] = [
        {"targets": [url.netloc for url in urls]}
    ]
    (directory / "prometheus.yml").write_text(yaml.safe_dump(configuration))
    shutil.copy(RULE_FILE, directory)
    shutil.copytree(cluster.get_credentials_directory("viewer"), directory / "viewer")
    with socket.create_server((urls[0].hostname, 0)) as placeholder:
        host, port = placeholder.getsockname()

    def evaluate_query(query):
        with contextlib.closing(http.client.HTTPConnection(host, port, timeout=60)) as connection:
            try:
                connection.request("GET", "/api/v1/query?" + urlencode({"query": query}))
            except ConnectionRefusedError:
                return []
            response = connection.getresponse()
            return json.load(response)["data"]["result"] if response.status == 200 else []

    options = ["--config.file=prometheus.yml", "--storage.tsdb.path=data"]
    command = ["prometheus", f"--web.listen-address={host}:{port}", *options]
    with subprocess.Popen(command, cwd=directory) as process:
        try:
            yield evaluate_query
        finally:
            process.kill()


def test_prometheus_alerts_on_an_unmet_reservation_across_a_change_of_leader(
    start_cluster, tmp_path
):
    cluster = start_cluster(server_iops=1000, etcd=1)
    uri = cluster.create_attached_disk(
        "payments", reservation=20_000, limit=30_000, allow_overcommit=True
    )
    with run_prometheus(cluster, tmp_path) as evaluate_query, connect_nbd(uri) as handle:

        def read_until(query):
            def read_and_evaluate():
                while handle.aio_in_flight() < 32:
                    handle.aio_pread(nbd.Buffer(1 << 20), 0)
                while handle.poll(0):
                    pass
                return evaluate_query(query)

            wait_until(read_and_evaluate, query)

        read_until("sum(up) == 3 and sum(flowdisk_manager_leader) == 1")
        read_until(
            'ALERTS{alertname="FlowdiskReservationUnmet", alertstate="firing",'
            ' disk="payments", cause="overcommitted"}'
        )
        read_until('rate(flowdisk_flow_units_total{disk="payments"}[5s]) > 0')
        for series in (
            'flow_latency_seconds_bucket{disk="payments"}',
            "server_latency_seconds_bucket",
        ):
            read_until(f"histogram_quantile(0.99, rate(flowdisk_{series}[10s])) > 0")

        exposition = wait_until(
            lambda: "flow_unmet" in (text := cluster.send_request("GET", "/metrics")[1]) and text
        )
        subprocess.run(["promtool", "check", "metrics"], input=exposition.encode(), check=True)
        exported = set(re.findall(r"^flowdisk_\w+", exposition, re.MULTILINE))
        assert set(re.findall(r"flowdisk_\w+", RULE_FILE.read_text())) <= exported
        documentation = (REPOSITORY / "docs/monitoring.md").read_text()
        assert {
            re.sub("^flowdisk_|(?<=seconds)_(bucket|sum|count)$", "", name) for name in exported
        } <= set(re.findall(r"`(\w+)`", documentation))

        status = cluster.get_status()
        cluster.control("kill", status["leader"], "server-0")
        read_until(
            f"flowdisk_leader_epoch > {status['leader_epoch']} and on(instance) flowdisk_flow_unmet"
        )
        read_until('ALERTS{alertname="FlowdiskServerDown", server="server-0"}')
        events = cluster.run_json("event", "list")
        assert "payments" in [
            event["disk"] for event in events if event["type"] == "reservation_unmet"
        ]
