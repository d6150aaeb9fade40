#!/usr/bin/python3
"""An etcd member whose key is revoked still receives the metadata, and votes (X9).

The other members check etcd.crl only for the connections that they accept. They keep connecting to
the revoked member, which suffices for Raft. --control also runs `flowdisk etcd remove`."""

import base64
import time

from deployed_cluster import SetupError, log_message, run_script, wait_until


def run_scenario(pool, is_control):
    pool.start_pool()
    address = pool.sections["etcd"]["etcd-2"]["address"]
    if is_control:
        del pool.sections["etcd"]["etcd-2"]
        pool.generate_files()
        time.sleep(5)
        pool.run_command("etcd", "remove", "etcd-2", check=False)
    else:
        log_message(pool.generate_files("--reissue", "etcd-2").stdout)
    time.sleep(15)
    key = base64.b64encode(b"/after-revocation").decode()
    entry = {"key": key, "value": key}
    if "header" not in pool.call_etcd("etcd-0", "/v3/kv/put", entry):
        raise SetupError("etcd-0 refused a write")
    time.sleep(1)
    has_entry = "kvs" in pool.call_etcd(address, "/v3/kv/range", {"key": key, "serializable": True})
    pool.stop_node("etcd-1")
    is_voter = bool(
        wait_until(lambda: "header" in pool.call_etcd("etcd-0", "/v3/kv/put", entry), 8)
    )
    return has_entry or is_voter, (
        "expected the revoked member to be refused after 15 s, got"
        f" has_entry={has_entry}, is_voter={is_voter}"
    )


run_script(run_scenario, etcd=3, hosts=0, server_size="64M")
