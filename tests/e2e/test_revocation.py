"""The revocation of removed and replaced keys, as docs/security.md describes it."""

import http.client
import shutil
import ssl

import pytest
from local_cluster import connect_tls, wait_until
from mock_manager import replace_first_manager
from stored_metadata import call_etcd, read_keys
from verified_workload import VerifiedWorkload, verify_contents, write_random_contents
from wire_client import WireClient

ADDED_CLIENT = '\n[[clients]]\nname = "alice"\nrole = "admin"\n'


def generate(cluster, **options):
    cluster_file = cluster.directory / "cluster.toml"
    return cluster.run("config", "generate", cluster_file, output=cluster.directory, **options)


def edit_cluster_file(cluster, old, new):
    path = cluster.directory / "cluster.toml"
    assert old in path.read_text()
    path.write_text(path.read_text().replace(old, new))


def remove_second_host(cluster):
    edit_cluster_file(cluster, "host-{0..1}", "host-0")


def list_revocations(cluster):
    items = cluster.run_json("revocation", "list")
    return {item["name"]: item["minimum_generation"] for item in items}


def load_etcd_context(credentials):
    context = ssl.create_default_context(cafile=credentials / "etcd-ca.crt")
    context.load_cert_chain(credentials / "etcd.crt", credentials / "identity.key")
    return context


def can_call(function):
    try:
        function()
    except OSError:
        return False
    return True


def connect_node(cluster, context, section, index=0, is_plaintext=False):
    """Returns once the node has accepted the certificate."""
    connection = connect_tls(cluster, section, "address", context, index)
    return WireClient(connection, is_plaintext and section != "managers")


def count_accepting_nodes(cluster, context, is_plaintext=False):
    cluster_file = cluster.load_cluster_file()
    return sum(
        can_call(lambda: connect_node(cluster, context, section, index, is_plaintext))
        for section in ("managers", "servers", "coordinators")
        for index in range(len(cluster_file.get(section, [])))
    )


def can_use_etcd(cluster, context):
    def request_version():
        connection = http.client.HTTPConnection("etcd")
        connection.sock = connect_tls(cluster, "etcd", "address", context)
        connection.request("GET", "/version")
        assert connection.getresponse().status == 200

    return can_call(request_version)


@pytest.mark.parametrize("is_plaintext", [False, True])
def test_removed_host_loses_open_and_new_connections(start_cluster, is_plaintext):
    options = {"plaintext": True} if is_plaintext else {}
    cluster = start_cluster(servers=3, managers=2, coordinators=1, etcd=1, **options)
    context = cluster.create_tls_context("host-1")
    assert count_accepting_nodes(cluster, context, is_plaintext) == 6
    pids = [node["pid"] for node in cluster.list_nodes()]
    with VerifiedWorkload(cluster.create_attached_disk("neighbour")):
        direct, *relayed = clients = [
            connect_node(cluster, context, section, is_plaintext=is_plaintext)
            for section in ("servers", "servers", "coordinators")
        ]
        for client in relayed:
            client.send_message(forward_request={"server_name": "server-1"})
        assert all(client.fetch_map().epoch > 0 for client in clients)

        remove_second_host(cluster)
        assert "host 'host-1'" in generate(cluster).stdout
        # Every round uses each connection, so that none is closed for its silence.
        wait_until(lambda: not any([can_call(client.fetch_map) for client in clients]), "closure")
        wait_until(lambda: count_accepting_nodes(cluster, context, is_plaintext) == 0, "refusal")
        wait_until(lambda: cluster.get_status()["host_count"] == 1, "the leader drops host-1")
        cluster.wait_until_ready()
    assert [node["pid"] for node in cluster.list_nodes()] == pids
    assert list_revocations(cluster) == {"host-1": 1}


def test_removal_of_a_node_in_use_needs_force_and_its_name_can_return(start_cluster):
    cluster = start_cluster(servers=3, managers=1, coordinators=1, etcd=1)
    uri = cluster.create_attached_disk("data", host="host-1")
    contents = write_random_contents(uri)
    old_context = cluster.create_tls_context("host-1")

    def read_files():
        return {path: path.read_bytes() for path in cluster.directory.glob("[an]*/**/*.*")}

    files = read_files()
    edit_cluster_file(cluster, "server-2", "server-9")
    assert "server 'server-2' is missing" in generate(cluster, check=False).stderr
    edit_cluster_file(cluster, "server-9", "server-2")
    remove_second_host(cluster)
    assert "has attached disks" in generate(cluster, check=False).stderr
    assert "'absent'" in generate(cluster, reissue="absent", force=True, check=False).stderr
    assert read_files() == files and list_revocations(cluster) == {}

    generate(cluster, force=True)
    wait_until(lambda: count_accepting_nodes(cluster, old_context) == 0, "refusal")
    edit_cluster_file(cluster, '"host-0"', '"host-{0..1}"')
    generate(cluster)
    cluster.control("stop", "host-1")
    cluster.control("start", "host-1")
    cluster.wait_until_ready()
    verify_contents(uri, contents)
    assert count_accepting_nodes(cluster, old_context) == 0


def test_first_use_of_a_new_key_revokes_the_old_one(start_cluster):
    cluster = start_cluster(servers=2, managers=2, coordinators=1, etcd=1)
    old_context = cluster.create_tls_context("host-1")
    cluster.control("stop", "host-1")
    shutil.rmtree(cluster.get_credentials_directory("host-1"))
    generate(cluster)
    assert count_accepting_nodes(cluster, old_context) == 5
    cluster.control("start", "host-1")
    wait_until(lambda: count_accepting_nodes(cluster, old_context) == 0, "refusal")
    cluster.wait_until_ready()


def test_administrators_lose_the_api_and_etcd(start_cluster):
    cluster = start_cluster(servers=2, managers=1, coordinators=0, etcd=1)
    edit_cluster_file(cluster, "\n[[hosts]]", ADDED_CLIENT + "\n[[hosts]]")
    generate(cluster)
    address = cluster.get_leader_url().removeprefix("https://")
    connections, etcd_contexts = [], []
    for name in ("alice", "admin"):
        credentials = cluster.directory / "clients" / name
        context = ssl.create_default_context(cafile=credentials / "ca.crt")
        context.load_cert_chain(credentials / "identity.crt", credentials / "identity.key")
        connections.append(http.client.HTTPSConnection(address, context=context))
        etcd_contexts.append(load_etcd_context(credentials))

    def list_statuses():
        for connection in connections:
            connection.request("GET", "/v1/status")
            response = connection.getresponse()
            assert (b"is revoked" in response.read()) == (response.status == 403)
            yield response.status

    assert list(list_statuses()) == [200, 200]
    assert all(can_use_etcd(cluster, context) for context in etcd_contexts)
    edit_cluster_file(cluster, 'role = "admin"', 'role = "viewer"')
    generate(cluster, reissue="admin")
    # The first round uses the open connections, and the second new ones.
    assert list(list_statuses()) == list(list_statuses()) == [403, 403]
    assert not any(can_use_etcd(cluster, context) for context in etcd_contexts)
    cluster.run("metadata", "backup", cluster.directory / "backup.json")
    cluster.run("status", config=cluster.directory / "clients/alice/client.toml")


def test_older_directory_revokes_clients_that_were_added_later(start_cluster, tmp_path):
    cluster = start_cluster(servers=2, managers=1, coordinators=0, etcd=1)
    output = copy_generated_files(cluster, tmp_path / "authority")
    viewer = '\n[[clients]]\nname = "monitor"\nrole = "viewer"\n'
    edit_cluster_file(cluster, "\n[[hosts]]", ADDED_CLIENT + viewer + "\n[[hosts]]")
    generate(cluster)
    configs = [cluster.directory / f"clients/{name}/client.toml" for name in ("alice", "monitor")]
    cluster.control("stop", "manager-0")
    command = ["config", "generate", output / "cluster.toml"]
    assert "The pool was not checked" in cluster.run(*command, output=output).stdout
    cluster.control("start", "manager-0")
    cluster.wait_until_ready()

    refusal = cluster.run(*command, output=output, check=False)
    assert "admin 'alice', viewer 'monitor', which another copy" in refusal.stderr
    assert list_revocations(cluster) == {}
    result = cluster.run(*command, output=output, force=True, check=False)
    for config in configs:
        assert "is revoked" in cluster.run("status", config=config, check=False).stderr
    assert "etcd still accepts the keys of admin 'alice' that" in result.stderr
    assert list_revocations(cluster) == {"alice": 1, "monitor": 1}
    cluster.run(*command, output=output)


def test_older_directory_keeps_keys_that_were_added_later(start_cluster, tmp_path):
    cluster = start_cluster(servers=2, managers=1, coordinators=0, etcd=1)
    output = copy_generated_files(cluster, tmp_path / "authority")
    edit_cluster_file(cluster, "\n[[hosts]]", ADDED_CLIENT + "\n[[hosts]]")
    # The pool learns of this name only from the use of its key.
    cluster.control("stop", "manager-0")
    installed_config = cluster.directory / "clients/alice/client.toml"
    assert "must record admin 'alice'" in generate(cluster, check=False).stderr
    assert not installed_config.parent.exists()
    generate(cluster, force=True)
    cluster.control("start", "manager-0")
    cluster.wait_until_ready()
    cluster.run("status", config=installed_config)

    refusal = cluster.run("config", "generate", output / "cluster.toml", output=output, check=False)
    assert "admin 'alice', which another copy" in refusal.stderr
    cluster.run("config", "generate", cluster.directory / "cluster.toml", output=output)
    cluster.run("status", config=output / "clients/alice/client.toml")
    cluster.run("status", config=installed_config)
    assert list_revocations(cluster) == {}


def copy_generated_files(cluster, output):
    output.mkdir()
    for name in ("authority", "nodes", "clients"):
        shutil.copytree(cluster.directory / name, output / name)
    for name in ("cluster.toml", "client.toml", ".generated.toml"):
        shutil.copy(cluster.directory / name, output)
    return output


def test_etcd_members_with_their_own_files_refuse_revoked_keys(start_cluster, tmp_path):
    cluster = start_cluster(servers=2, managers=1, coordinators=0, etcd=3)
    edit_cluster_file(cluster, "\n[[hosts]]", ADDED_CLIENT + "\n[[hosts]]")
    generate(cluster)
    context = load_etcd_context(cluster.directory / "clients/alice")

    def open_connection(index):
        connection = http.client.HTTPConnection("etcd")
        connection.sock = connect_tls(cluster, "etcd", "address", context, index)
        return connection

    def read_key(connection):
        connection.request("POST", "/v3/kv/range", '{"key": "AA=="}')
        assert b"header" in connection.getresponse().read()

    cluster.control("stop", "etcd-2")
    connections = [open_connection(index) for index in range(2)]
    for connection in connections:
        read_key(connection)
    # The command does not write the members' own files.
    output = copy_generated_files(cluster, tmp_path / "authority")
    with VerifiedWorkload(cluster.create_attached_disk("data")):
        cluster.run("config", "generate", output / "cluster.toml", output=output, reissue="alice")
        assert not any(can_call(lambda: read_key(connection)) for connection in connections)
        assert not any(can_call(lambda: read_key(open_connection(index))) for index in range(2))
        cluster.control("start", "etcd-2")
        cluster.wait_until_ready()
        wait_until(lambda: not can_call(lambda: read_key(open_connection(2))), "etcd-2 refuses")


def test_reissued_etcd_members_join_again_in_turn(start_cluster):
    cluster = start_cluster(servers=2, managers=1, coordinators=0, etcd=3)
    with VerifiedWorkload(cluster.create_attached_disk("data")):
        for name in ("etcd-0", "etcd-1", "etcd-2"):
            assert f"Stop {name}, install its files" in generate(cluster, reissue=name).stdout
            cluster.control("stop", name)
            shutil.rmtree(cluster.get_state_directory(name) / "etcd")
            cluster.control("start", name)
            wait_until(lambda: count_started_etcd_members(cluster) == 3, f"{name} has joined")
            cluster.wait_until_ready()
    cluster.run("disk", "create", "later", size="1M")


def test_retry_removes_a_reissued_etcd_member(start_cluster):
    cluster = start_cluster(servers=2, hosts=0, managers=1, coordinators=0, etcd=3)
    cluster.control("stop", "etcd-1")
    assert "again, without --reissue" in generate(cluster, reissue="etcd-2", check=False).stderr
    cluster.control("start", "etcd-1")
    results = []

    def try_generation():
        results.append(generate(cluster, check=False))
        return results[-1].returncode == 0

    wait_until(try_generation, "'config generate' succeeds")
    assert "".join(result.stdout for result in results).count("Stop etcd-2, install") == 1
    wait_until(lambda: count_started_etcd_members(cluster) == 2, "etcd-2 is removed")


def count_started_etcd_members(cluster):
    connection = http.client.HTTPConnection("etcd")
    context = load_etcd_context(cluster.directory / "clients/admin")
    try:
        connection.sock = connect_tls(cluster, "etcd", "address", context, 0)
        connection.request("POST", "/v3/cluster/member/list", "{}")
        return connection.getresponse().read().count(b"clientURLs")
    except OSError:
        return 0
    finally:
        connection.close()


def test_reissued_nodes_stop_until_they_have_their_new_keys(start_cluster):
    cluster = start_cluster(servers=3, managers=2, coordinators=1, etcd=1)
    names = ["server-0", "coordinator-0", cluster.get_status()["leader"]]
    contexts = [cluster.create_tls_context(name) for name in names]
    with VerifiedWorkload(cluster.create_attached_disk("data")):
        for name in names:
            with cluster.expect_log_message(name, "is revoked"):
                generate(cluster, reissue=name)
            cluster.control("stop", name)
            cluster.control("start", name)
            cluster.wait_until_ready()
    for context in contexts:
        wait_until(lambda: count_accepting_nodes(cluster, context) == 0, "refusal")
    wait_until(lambda: read_saved_list(cluster, "host-0", b"manager"), "the hosts have the list")


def test_etcd_file_changes_only_after_the_pool_has_the_revocation(start_cluster):
    cluster = start_cluster(servers=2, managers=1, coordinators=1, etcd=1)
    path = cluster.directory / "nodes/etcd-0/etcd.crl"
    previous_list = path.read_bytes()
    observed_lists = []

    def create_response(method):
        if method == "POST":
            observed_lists.append(path.read_bytes())
        return 200, {"items": [], "next": None, "leader": "manager-0"}

    with replace_first_manager(cluster, create_response):
        generate(cluster, reissue="coordinator-0")
    # One request has the names that the mock lacks, and the other the revocation.
    assert observed_lists == [previous_list] * 2
    assert path.read_bytes() != previous_list


def read_saved_list(cluster, node, expected_text):
    """Returns the node's saved list once it has expected_text."""
    paths = cluster.get_state_directory(node).glob("revoked-keys-*")
    return [path for path in paths if not path.suffix and expected_text in path.read_bytes()]


def test_revocation_survives_restarts_and_an_older_backup(start_cluster):
    cluster = start_cluster(servers=2, managers=1, coordinators=1, etcd=1)
    context = cluster.create_tls_context("host-1")
    backup = cluster.directory / "backup.json"
    cluster.run("metadata", "backup", backup)
    cluster.control("stop", "host-1")
    remove_second_host(cluster)
    generate(cluster)
    nodes = ["server-0", "server-1", "coordinator-0", "manager-0"]
    wait_until(lambda: all(read_saved_list(cluster, node, b"host-1") for node in nodes), "saving")

    cluster.control("wipe", "etcd-0")
    cluster.control("kill", *nodes)
    cluster.control("start", *nodes)
    valid_context = cluster.create_tls_context("host-0")
    wait_until(lambda: count_accepting_nodes(cluster, valid_context) == len(nodes), "all listen")
    assert count_accepting_nodes(cluster, context) == 0

    # Only the servers still have the revocation.
    cluster.control("wipe", "manager-0", "coordinator-0")
    cluster.run("etcd", "bootstrap", config=cluster.directory / "nodes/etcd-0/node.toml")
    cluster.control("start", "etcd-0")
    cluster.run("metadata", "restore", backup)
    cluster.control("start", "manager-0", "coordinator-0")
    wait_until(lambda: list_revocations(cluster) == {"host-1": 1}, "etcd has the revocation")
    wait_until(lambda: count_accepting_nodes(cluster, context) == 0, "refusal")


def test_removal_while_the_pool_is_down_is_revoked_by_the_next_generation(start_cluster):
    cluster = start_cluster(servers=2, managers=1, coordinators=0, etcd=1)
    context = cluster.create_tls_context("host-1")
    # Release 0.1.0 kept no registry.
    (cluster.directory / "authority/keys.json").unlink()
    # `cluster down` finds a node by its directory.
    cluster.control("stop", "manager-0", "host-1")
    remove_second_host(cluster)
    shutil.rmtree(cluster.get_credentials_directory("host-1"))
    result = generate(cluster, check=False)
    assert result.returncode == 1
    assert "the keys of host 'host-1' are not revoked" in result.stderr
    cluster.control("up")
    wait_until(lambda: count_accepting_nodes(cluster, context) == 0, "refusal")


def test_one_write_records_the_names_of_all_etcd_clients(start_cluster):
    cluster = start_cluster(servers=2, managers=1, coordinators=1, etcd=1)
    key_range = (b"/flowdisk/revoked-keys/", b"/flowdisk/revoked-keys0")
    cluster.control("kill", "server-0", "server-1", "manager-0", "coordinator-0")
    call_etcd(cluster, "deleterange", key=key_range[0], range_end=key_range[1])
    cluster.control("start", "server-0")
    (value,) = wait_until(lambda: read_keys(cluster, *key_range), "the list is stored").values()
    assert all(name in value for name in (b"server-1", b"manager-0", b"coordinator-0"))
