"""A lasting refusal of etcd is reported by its name (ADMIN-59)."""

import json
import ssl
from urllib.request import urlopen

from local_cluster import run_program, wait_until

NO_SPACE = "alarm NOSPACE"


def test_space_alarm_is_named_and_the_documented_steps_end_it(start_cluster):
    cluster = start_cluster(servers=3, managers=2, coordinators=0, etcd=1)
    url = "https://" + cluster.load_cluster_file()["etcd"][0]["address"]
    credentials = cluster.get_credentials_directory("admin")
    tls = ["--cacert", "etcd-ca.crt", "--cert", "etcd.crt", "--key", "identity.key"]

    def run_etcdctl(*arguments):
        return run_program("etcdctl", *tls, "--endpoints", url, *arguments, cwd=credentials).stdout

    header = json.loads(run_etcdctl("endpoint", "status", "-w", "json"))[0]["Status"]["header"]
    alarm = {"action": "ACTIVATE", "alarm": "NOSPACE", "memberID": str(header["member_id"])}
    context = ssl.create_default_context(cafile=credentials / "etcd-ca.crt")
    context.load_cert_chain(credentials / "etcd.crt", credentials / "identity.key")
    urlopen(f"{url}/v3/maintenance/alarm", json.dumps(alarm).encode(), context=context).close()
    # The command also tries this manager, whose refused connection must not hide the reason.
    cluster.control("kill", "manager-1", "server-0")
    wait_until(lambda: NO_SPACE in cluster.run("status", check=False).stderr, "status names it")
    logs = [cluster.get_log_path(node) for node in ("server-1", "server-2")]
    assert any(NO_SPACE in path.read_text() for path in logs)

    run_etcdctl("compact", str(header["revision"]))
    run_etcdctl("defrag", "--cluster")
    run_etcdctl("alarm", "disarm")
    cluster.control("start", "manager-1", "server-0")
    cluster.wait_until_ready()
