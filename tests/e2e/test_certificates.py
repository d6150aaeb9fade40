"""The warnings before certificates expire, and their renewal in running nodes."""

import pytest
from local_cluster import run_program, wait_until
from verified_workload import verify_contents, write_random_contents

AUTHORITY_NAMES = {"identity.crt": "cluster", "etcd.crt": "etcd"}


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(servers=3, hosts=1, coordinators=1, managers=2, etcd=1)


def set_lifetime(cluster, pattern, days):
    """Signs the certificates that match again. With -1 days they have expired."""
    paths = [path for path in cluster.directory.glob(pattern) if path.name in AUTHORITY_NAMES]
    assert paths
    for path in paths:
        authority = cluster.directory / "authority" / AUTHORITY_NAMES[path.name]
        command = ["openssl", "x509", "-in", path, "-x509toreq", "-copy_extensions", "copy"]
        request = run_program(*command, "-key", path.with_name("identity.key")).stdout
        command = ["openssl", "x509", "-req", "-copy_extensions", "copy", "-days", days]
        command += ["-CA", f"{authority}.crt", "-CAkey", f"{authority}.key"]
        path.with_suffix(".new").write_text(run_program(*command, input=request).stdout)
        path.with_suffix(".new").replace(path)


def renew_certificates(cluster):
    cluster.run("config", "generate", cluster.directory / "cluster.toml", output=cluster.directory)


def get_warning(cluster):
    return "".join(text for text in cluster.get_status()["problems"] if "certificates" in text)


def test_each_certificate_is_reported_30_days_before_it_expires(cluster):
    follower = {"manager-0": "manager-1", "manager-1": "manager-0"}[cluster.get_status()["leader"]]
    set_lifetime(cluster, "nodes/server-1/*", 31)
    for pattern in (
        "nodes/host-0/identity.crt",
        "nodes/server-0/etcd.crt",
        "nodes/coordinator-0/identity.crt",
        "nodes/etcd-0/etcd.crt",
        f"nodes/{follower}/etcd.crt",
        "clients/admin/identity.crt",
    ):
        set_lifetime(cluster, pattern, 29)
    names = ["host-0", "server-0", "coordinator-0", "etcd-0", follower, "admin"]
    wait_until(lambda: all(f"'{name}'" in get_warning(cluster) for name in names), "the warning")
    assert "server-1" not in get_warning(cluster)
    assert cluster.get_status()["health"] == "degraded"
    wait_until(lambda: cluster.run_json("event", "list", type="certificate_expiring"), "the event")
    assert all(node["certificate_expiry"] for node in cluster.run_json("node", "list"))
    metric = 'flowdisk_certificate_expiry_timestamp_seconds{name="host-0",role="host"}'
    assert metric in cluster.send_request("GET", "/metrics")[1]

    renew_certificates(cluster)
    wait_until(lambda: cluster.get_status()["health"] == "ok", "the end of the warning")


def test_nodes_with_expired_certificates_recover_without_a_restart(cluster):
    uri = cluster.create_attached_disk("vm")
    contents = write_random_contents(uri)
    names = cluster.list_node_names()
    cluster.control("stop", *names)
    set_lifetime(cluster, "nodes/*/*", -1)
    with cluster.expect_log_message("host-0", "certificate (expired|verify failed)"):
        cluster.control("start", *names)
    process_ids = [node["pid"] for node in cluster.list_nodes()]
    renew_certificates(cluster)
    cluster.run("wait", timeout=120)
    verify_contents(uri, contents)
    assert [node["pid"] for node in cluster.list_nodes()] == process_ids


def test_node_keeps_its_certificate_if_the_new_file_is_unusable(cluster):
    path = cluster.get_credentials_directory("host-0") / "identity.crt"
    other_certificate = (cluster.get_credentials_directory("server-0") / path.name).read_text()
    with cluster.expect_log_message("host-0", "ignoring .* not valid at the present time"):
        set_lifetime(cluster, "nodes/host-0/*", -1)
    for text, message in [
        (other_certificate, "another authority, subject or key"),
        (other_certificate[:200], "identity.crt"),
    ]:
        with cluster.expect_log_message("host-0", f"ignoring .*{message}"):
            path.write_text(text)
    cluster.control("kill", cluster.get_status()["leader"])
    uri = cluster.create_attached_disk("vm")
    verify_contents(uri, write_random_contents(uri))
