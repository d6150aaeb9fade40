"""Holds the REST API of a running cluster to src/api/openapi.yaml, and checks its input limits."""

import re
import socket
from urllib.parse import urlsplit

import jsonschema
import pytest
import yaml
from local_cluster import REPOSITORY, connect_nbd, wait_until
from metadata_loss import create_orphans

METHODS = ("get", "post", "put", "delete")


def convert_nullable(node):
    """Converts OpenAPI's `nullable` to JSON Schema."""
    if not isinstance(node, dict):
        return node
    converted = {key: convert_nullable(value) for key, value in node.items()}
    return {**converted, "type": [node["type"], "null"]} if node.get("nullable") else converted


DESCRIPTION = convert_nullable(yaml.safe_load((REPOSITORY / "src/api/openapi.yaml").read_text()))
RESOLVER = jsonschema.RefResolver.from_schema(DESCRIPTION)
OPERATIONS = {
    (method, path)
    for path, item in DESCRIPTION["paths"].items()
    for method in METHODS
    if method in item
}


def resolve_reference(node):
    return RESOLVER.resolve(node["$ref"])[1] if "$ref" in node else node


def get_schema(message):
    (content,) = resolve_reference(message)["content"].values()
    return resolve_reference(content["schema"])


class CheckedClient:
    """Validates each request and response against the description."""

    def __init__(self, cluster):
        self.cluster = cluster
        self.successful_operations = set()

    def call(self, method, path, name="", body=None, expected_status=None):
        operation = DESCRIPTION["paths"][path][method]
        if body is not None:
            jsonschema.validate(body, get_schema(operation["requestBody"]), resolver=RESOLVER)
        status, response = self.cluster.send_request(method.upper(), path.format(name=name), body)
        assert status == (expected_status or int(next(iter(operation["responses"])))), response
        schema = get_schema(operation["responses"]["default" if expected_status else str(status)])
        jsonschema.validate(response, schema, resolver=RESOLVER)
        if not expected_status:
            self.successful_operations.add((method, path))
        return response


def exchange_bytes(cluster, request):
    """Returns everything that the leader sends before it closes the connection."""
    url = urlsplit(cluster.get_leader_url())
    with cluster.create_tls_context().wrap_socket(
        socket.create_connection((url.hostname, url.port), 60), server_hostname=url.hostname
    ) as connection:
        connection.sendall(request)
        return connection.makefile().read()


def test_every_operation_matches_the_description(start_cluster, tmp_path):
    cluster = start_cluster(managers=1, etcd=1)
    client = CheckedClient(cluster)
    call = client.call
    orphan_ids = create_orphans(cluster, tmp_path / "backup.json", ["kept", "dropped"])
    call("post", "/v1/policies", body={"name": "gold", "type": "aggregated", "limit": 900})
    call("put", "/v1/policies/{name}", "gold", {"reservation": 300})
    call("post", "/v1/disks", body={"name": "a", "size_bytes": 1 << 20, "limit": 50})
    call("post", "/v1/bulk/create", body={"disks": [{"name": "b", "size_bytes": 1 << 20}]})
    call("put", "/v1/disks/{name}/policy", "b", {"policy": "gold"})
    call("post", "/v1/bulk/attach", body={"attachments": [{"disk": "b", "host": "host-1"}]})
    export = call("post", "/v1/disks/{name}/attach", "a", {"host": "host-0"})
    call("post", "/v1/disks/{name}/resize", "a", {"size_bytes": 2 << 20})
    call("put", "/v1/disks/{name}/space", "a", {"reserve_space": True})
    revocation = {"role": "host", "name": "retired", "minimum_generation": 1}
    call("post", "/v1/revocations", body={"revocations": [revocation]})
    call("post", "/v1/key-owners", body={"owners": [{"role": "viewer", "name": "monitor"}]})
    with connect_nbd(export["nbd_uri"]) as handle:
        assert handle.get_size() == 2 << 20
    call("post", "/v1/disks", body={"name": "deleted", "size_bytes": 1 << 20})
    call("delete", "/v1/disks/{name}", "deleted")
    call("post", "/v1/snapshots", body={"snapshots": ["a@old"]})
    call("post", "/v1/snapshots", body={"snapshots": ["a@new", "b@new"]})
    call("post", "/v1/disks", body={"name": "clone", "from": "a@old"})
    call("post", "/v1/snapshots/{name}/attach", "a@new", {"host": "host-0", "since": "old"})
    reader = {"snapshot": "a@new", "host": "host-1", "limit": 100}
    call("post", "/v1/bulk/attach-snapshots", body={"attachments": [reader]})

    names = {"disks": "a", "flows": "a", "policies": "gold", "servers": "server-0"}
    names["snapshots"] = "a@new"
    for path in sorted(path for method, path in OPERATIONS if method == "get"):
        if "{name}" in path:
            call("get", path, names[path.split("/")[2]])
            missing_name = "a@missing" if "snapshots" in path else "missing"
            call("get", path, missing_name, expected_status=404)
        elif "items" in (response := call("get", path)):
            assert response["items"], path

    call("post", "/v1/orphans/{name}/recover", orphan_ids[0], {"name": "c", "size_bytes": 1 << 30})
    call("post", "/v1/orphans/{name}/delete", orphan_ids[1], {"force": False})
    call("delete", "/v1/disks/{name}", "b", expected_status=409)
    call("post", "/v1/disks/{name}/detach", "b")
    call("post", "/v1/snapshots/{name}/rollback", "b@new")
    call("delete", "/v1/snapshots/{name}", "b@new")
    call("post", "/v1/snapshots/{name}/detach", "a@new", {"host": "host-0"})
    call("post", "/v1/disks/{name}/allow-migration", "c", {"host": "host-0"})
    call("post", "/v1/disks/{name}/check-restore", "c", {"host": "host-0"})
    call("delete", "/v1/disks/{name}", "b")
    call("post", "/v1/deleted-disks/{name}/recover", "deleted", {"name": "recovered"})
    call("delete", "/v1/deleted-disks/{name}", "b")
    call("delete", "/v1/policies/{name}", "gold")
    server = call("post", "/v1/servers/{name}/drain", "server-3")
    assert server["rebuild"]["remaining_groups"] > 0
    wait_until(lambda: call("get", "/v1/servers/{name}", "server-3")["mode"] == "drained")
    call("delete", "/v1/servers/{name}", "server-3")
    call("post", "/v1/servers", body={"name": "server-4", "addresses": server["addresses"]})
    call("put", "/v1/servers/{name}", "server-4", body={"addresses": server["addresses"][:1]})
    call("post", "/v1/servers/{name}/drain", "server-4")
    assert call("post", "/v1/servers/{name}/undrain", "server-4")["mode"] == "active"
    call("post", "/v1/servers/{name}/abandon", "server-4")
    call("post", "/v1/capacity/reset")
    call("post", "/v1/upgrade/finalize")
    assert client.successful_operations == OPERATIONS


def test_every_route_is_described():
    source = (REPOSITORY / "src/manager/api/api_router.cc").read_text()
    routes = re.findall(r'"(GET|POST|PUT|DELETE)"[^"\n]*"(/[^"]*)"', source)
    assert {(method.lower(), path) for method, path in routes} == OPERATIONS


def test_accepted_parameters_are_the_described_ones(shared_cluster):
    """The refusal of an unknown parameter lists the known ones."""
    shared_cluster.run("disk", "create", "known", size="1M")
    shared_cluster.send_request("POST", "/v1/policies", {"name": "known"})
    for method, path in sorted(OPERATIONS):
        operation = DESCRIPTION["paths"][path][method]
        target, body = path.format(name="known"), None
        if "requestBody" in operation:
            described, body = set(get_schema(operation["requestBody"])["properties"]), {"x": 1}
        elif "parameters" in operation:
            described = {resolve_reference(entry)["name"] for entry in operation["parameters"]}
            target += "?x=1"
        else:
            continue
        status, response = shared_cluster.send_request(method.upper(), target, body)
        accepted = response["error"]["message"].partition("expected one of: ")[2]
        assert (status, set(accepted.split(", "))) == (400, described), (method, path)


@pytest.mark.parametrize(
    "head, expected_status, expected_text",
    [
        ("POST /v1/disks HTTP/1.1\r\nContent-Length: 99999999999", 413, "exceeds 8388608 bytes"),
        ("GET /v1/disks HTTP/1.1\r\nPadding: " + "a" * 20_000, 431, "header exceeds"),
        ("not HTTP", 400, "malformed HTTP request"),
        ("GET /v1/disks/%zz HTTP/1.1", 400, "not a valid URL"),
        ("POST /v1/disks/a%2Fdetach HTTP/1.1", 400, "contains '/'"),
        ("GET /v1/disks/%ff%0a HTTP/1.1", 404, "does not exist"),
        ("POST /v1/disks/a/detach?host=b HTTP/1.1", 400, "belong in the body"),
        ("POST /v1/disks/a/detach HTTP/1.1\r\nOrigin: null", 403, "Origin"),
    ],
    ids=lambda value: str(value)[:30],
)
def test_bad_request_gets_a_clear_refusal(shared_cluster, head, expected_status, expected_text):
    response = exchange_bytes(shared_cluster, f"{head}\r\nConnection: close\r\n\r\n".encode())
    assert response.startswith(f"HTTP/1.1 {expected_status} ")
    assert expected_text in response


def test_client_that_sends_a_whole_oversized_body_reads_the_refusal(shared_cluster):
    status, response = shared_cluster.send_request("POST", "/v1/bulk/create", b" " * (9 << 20))
    assert (status, response["error"]["code"]) == (413, "too_large")
