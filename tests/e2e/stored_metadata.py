"""Reads and writes the keys of a local cluster in etcd, without a manager."""

import base64
import contextlib
import http.client
import json
import ssl

from local_cluster import connect_tls
from wire_client import get_message_class

KEY_PREFIX = b"/flowdisk/"
MAP_KEY = KEY_PREFIX + b"map"


def call_etcd(cluster, operation, **fields):
    """Calls "kv/OPERATION" of etcd-0. The values of `fields` are bytes."""
    credentials = cluster.get_credentials_directory("admin")
    context = ssl.create_default_context(cafile=credentials / "etcd-ca.crt")
    context.load_cert_chain(credentials / "etcd.crt", credentials / "identity.key")
    body = {name: base64.b64encode(value).decode() for name, value in fields.items()}
    with contextlib.closing(http.client.HTTPConnection("etcd")) as connection:
        connection.sock = connect_tls(cluster, "etcd", "address", context)
        connection.request("POST", f"/v3/kv/{operation}", json.dumps(body))
        response = connection.getresponse()
        reply = json.load(response)
    assert response.status == 200, reply
    return reply


def read_keys(cluster, first_key=b"/flowdisk", end_key=b"/flowdisl"):
    entries = call_etcd(cluster, "range", key=first_key, range_end=end_key).get("kvs", [])
    return {
        base64.b64decode(entry["key"]): base64.b64decode(entry.get("value", ""))
        for entry in entries
    }


def read_map(cluster):
    return get_message_class("ClusterMap").FromString(read_keys(cluster, MAP_KEY, b"")[MAP_KEY])


def lower_pool_version(cluster, pool_version):
    """Makes a new pool of 0.2.1 one that was upgraded from 0.1 and never finalized."""
    names = [node["name"] for node in cluster.list_nodes() if node["role"] != "etcd"]
    cluster.control("stop", *names)
    pool_map = read_map(cluster)
    pool_map.pool_version = pool_version
    pool_map.epoch += 1
    call_etcd(cluster, "put", key=MAP_KEY, value=pool_map.SerializeToString())
    cluster.control("up")
    cluster.wait_until_ready()
