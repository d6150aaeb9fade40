"""Credentials, disk isolation and file permissions."""

import ssl
import stat
from pathlib import Path

import pytest
from local_cluster import Cluster, connect_nbd, connect_tls, run_flowdisk, wait_until
from verified_workload import verify_contents, write_random_contents
from wire_client import (
    IO_STATUS_FENCED,
    IO_STATUS_NOT_OPEN,
    IO_STATUS_OK,
    WireClient,
    get_message_class,
)

REFUSAL = (ssl.SSLError, ConnectionError)
# A section of the cluster file and a key in it.
LISTENERS = [
    ("etcd", "address"),
    ("etcd", "peer_address"),
    ("managers", "address"),
    ("managers", "api_address"),
    ("servers", "address"),
    ("coordinators", "address"),
]


@pytest.fixture(scope="module")
def foreign_cluster(shared_cluster, tmp_path_factory):
    """Credentials with the same names from other authorities."""
    directory = tmp_path_factory.mktemp("foreign")
    run_flowdisk("config", "generate", shared_cluster.directory / "cluster.toml", output=directory)
    return Cluster(directory)


def create_context(credentials=None, certificate_name="identity.crt"):
    """The context trusts every listener, so that only the listener can refuse."""
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname = False
    context.verify_mode = ssl.CERT_NONE
    if credentials:
        context.load_cert_chain(credentials / certificate_name, credentials / "identity.key")
    return context


def connect_first_server(cluster, node, section="servers"):
    """With section "coordinators", connects through the first coordinator."""
    context = create_context(cluster.get_credentials_directory(node))
    client = WireClient(connect_tls(cluster, section, "address", context))
    if section == "coordinators":
        client.send_message(forward_request={"server_name": "server-0"})
    return client


def expect_tls_alert(cluster, section, key, context, pattern):
    with pytest.raises(ssl.SSLError, match=pattern):
        connect_tls(cluster, section, key, context).recv(1)


@pytest.mark.parametrize("section, key", LISTENERS)
def test_missing_credential_is_refused(shared_cluster, section, key):
    pattern = "certificate required|bad certificate"
    expect_tls_alert(shared_cluster, section, key, create_context(), pattern)


@pytest.mark.parametrize("section, key", LISTENERS)
def test_foreign_credential_is_refused(shared_cluster, foreign_cluster, section, key):
    node, certificate = ("etcd-0", "etcd.crt") if section == "etcd" else ("host-0", "identity.crt")
    context = create_context(foreign_cluster.get_credentials_directory(node), certificate)
    expect_tls_alert(shared_cluster, section, key, context, "unknown ca|bad certificate")


@pytest.mark.parametrize("section, key", LISTENERS)
def test_tls_1_2_is_refused(shared_cluster, section, key):
    node, certificate = ("etcd-0", "etcd.crt") if section == "etcd" else ("host-0", "identity.crt")
    context = create_context(shared_cluster.get_credentials_directory(node), certificate)
    context.maximum_version = ssl.TLSVersion.TLSv1_2
    expect_tls_alert(shared_cluster, section, key, context, "protocol version|handshake failure")


@pytest.mark.parametrize("name", ["host-0", "viewer"])
def test_hosts_and_viewers_cannot_use_etcd(shared_cluster, name):
    credentials = shared_cluster.get_credentials_directory(name)
    assert not (credentials / "etcd.crt").exists()
    expect_tls_alert(
        shared_cluster, "etcd", "address", create_context(credentials), "bad certificate"
    )


@pytest.mark.parametrize("name", ["host-0", "server-0", "coordinator-0", "manager-0"])
def test_node_credential_cannot_call_the_api(shared_cluster, name):
    context = shared_cluster.create_tls_context(name)
    assert shared_cluster.send_request("GET", "/v1/disks", context=context)[0] == 403


def test_viewer_can_read_but_not_change(shared_cluster, tmp_path):
    config = shared_cluster.get_credentials_directory("viewer") / "client.toml"
    result = shared_cluster.run("disk", "create", "refused", size="1G", config=config, check=False)
    assert result.returncode == 1 and "admin" in result.stderr
    disks = shared_cluster.run_json("disk", "list", config=config)
    assert "refused" not in [disk["name"] for disk in disks]
    result = shared_cluster.run("metadata", "backup", tmp_path / "a", config=config, check=False)
    assert result.returncode == 1 and "admin" in result.stderr


def test_provisioner_manages_disks_but_neither_the_pool_nor_etcd(start_cluster):
    cluster = start_cluster(servers=3, managers=1, etcd=1)
    cluster.add_client("cloud", "provisioner")
    credentials = cluster.directory / "clients/cloud"
    assert not (credentials / "etcd.crt").exists()
    expect_tls_alert(cluster, "etcd", "address", create_context(credentials), "bad certificate")
    config = credentials / "client.toml"
    for command in [
        "policy create gold --limit 100",
        "disk create a --size 1G --policy gold",
        "disk attach a --host host-0",
        "snapshot create a@1",
        "disk detach a",
        "disk delete a",
        "server list",
    ]:
        cluster.run(*command.split(), config=config)
    for command in ["server drain server-0", "upgrade finalize", "disk purge a"]:
        result = cluster.run(*command.split(), config=config, check=False)
        assert "needs an admin certificate" in result.stderr


def load_attachment(cluster, disk_name):
    """Returns the attachment as host-0 has stored it."""
    contents = (cluster.get_state_directory("host-0") / "host.state").read_bytes()
    state_bytes = get_message_class("HostStateFile").FromString(contents).state
    disks = get_message_class("HostState").FromString(state_bytes).disks
    return next(disk.attachment for disk in disks if disk.attachment.name == disk_name)


@pytest.mark.parametrize("section", ["servers", "coordinators"])
def test_only_the_attached_host_can_access_a_disk(shared_cluster, section):
    uri = shared_cluster.create_attached_disk(f"private-{section}")
    contents = write_random_contents(uri)
    attachment = load_attachment(shared_cluster, f"private-{section}")
    owner = connect_first_server(shared_cluster, "host-0", section)
    group = next(
        (index, group.epoch)
        for index, group in enumerate(owner.fetch_map().groups)
        if any(member.server == 0 for member in group.members)
    )
    # The refusal of a session with a lower counter names the agent's session.
    session = {"attach_epoch": attachment.attach_epoch, "counter": 0, "nonce": 0}
    fence = owner.open_session(attachment.disk, session, attachment.token).fence
    session.update(counter=fence.counter, nonce=fence.nonce)
    status, data = owner.read_sector(attachment.disk, session, *group)
    assert status == IO_STATUS_OK and len(data) == 512 and data in contents

    other_host = connect_first_server(shared_cluster, "host-1", section)
    status, data = other_host.read_sector(attachment.disk, session, *group)
    assert (status, data) == (IO_STATUS_NOT_OPEN, b"")
    next_session = {**session, "counter": fence.counter + 1}
    for token in (b"", attachment.token):
        reply = other_host.open_session(attachment.disk, next_session, token)
        assert reply.status == reply.FENCED
    with pytest.raises(REFUSAL):
        other_host.send_message(forwarded_host="host-0")
        other_host.read_sector(attachment.disk, session, *group)
    for name in ("admin", "viewer", "manager-0"):
        with pytest.raises(REFUSAL):
            client = connect_first_server(shared_cluster, name, section)
            client.read_sector(attachment.disk, session, *group)
    verify_contents(uri, contents)

    shared_cluster.run("disk", "detach", attachment.name)
    wait_until(
        lambda: owner.read_sector(attachment.disk, session, *group)[0]
        in (IO_STATUS_FENCED, IO_STATUS_NOT_OPEN),
        "the server has learned of the detachment",
    )
    reply = owner.open_session(attachment.disk, next_session, attachment.token)
    assert reply.status == reply.FENCED


def test_new_and_trimmed_ranges_show_no_earlier_data(shared_cluster):
    byte_count = len(write_random_contents(shared_cluster.create_attached_disk("reused")))
    shared_cluster.run("disk", "detach", "reused")
    shared_cluster.run("disk", "delete", "reused")
    uri = shared_cluster.create_attached_disk("reused")
    verify_contents(uri, bytes(byte_count))
    write_random_contents(uri)
    with connect_nbd(uri) as handle:
        handle.trim(byte_count, 0)
    verify_contents(uri, bytes(byte_count))


def test_keys_data_and_sockets_are_private(shared_cluster):
    socket_path = Path(shared_cluster.create_attached_disk("permissions").split("socket=")[1])
    keys = list(shared_cluster.directory.rglob("*.key"))
    assert len(keys) == len(shared_cluster.list_nodes()) + 4, "two clients and two authorities"
    device = shared_cluster.get_state_directory("server-0") / "device"
    host_state = shared_cluster.get_state_directory("host-0") / "host.state"
    for path in (socket_path, device, host_state, *keys):
        assert stat.S_IMODE(path.stat().st_mode) == 0o600, path
        assert stat.S_IMODE(path.parent.stat().st_mode) == 0o700, path
