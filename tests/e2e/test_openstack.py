"""Debian's Cinder and Nova with the drivers of src/openstack, libvirt and a guest."""

import contextlib
import random
import uuid

import pytest
from libvirt_guest import LibvirtGuest
from libvirt_host import LibvirtHost
from local_cluster import run_program, wait_until
from openstack.service_process import ServiceError, ServiceProcess
from test_vms import directory  # noqa: F401

MIB, GIB = 1 << 20, 1 << 30
# The tests share the start of Cinder.
pytestmark = pytest.mark.xdist_group("openstack")


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    cluster = start_module_cluster(
        servers=3, server_size="2G", hosts=3, managers=2, etcd=1, set="libvirt_hook=true"
    )
    cluster.add_client("cinder", "provisioner")
    return cluster


@pytest.fixture(scope="module")
def cinder(cluster, tmp_path_factory):
    state_directory = tmp_path_factory.mktemp("cinder")
    config = cluster.directory / "clients/cinder/client.toml"
    arguments = state_directory, state_directory, config, "host-0"
    with ServiceProcess("cinder_service.py", *arguments) as process:
        yield process.call_method


def get_disk(cluster, volume_id):
    return cluster.run_json("disk", "show", f"volume-{volume_id}")


def list_hosts(cluster, volume_id):
    return sorted(export["host"] for export in get_disk(cluster, volume_id)["exports"])


def test_guest_uses_a_volume_through_its_life_cycle(cluster, cinder, directory):  # noqa: F811
    with contextlib.ExitStack() as stack:
        hosts = [stack.enter_context(LibvirtHost(directory, cluster, f"host-{n}")) for n in (0, 1)]
        guest = LibvirtGuest(directory, hosts[0])
        source, destination = (
            stack.enter_context(
                ServiceProcess(
                    "nova_service.py",
                    host.directory / "run",
                    *(host.uri, host.directory / "access", guest.name, guest.uuid),
                )
            ).call_method
            for host in hosts
        )
        type_id, _ = cinder("create_type", {"minIOPS": "500", "maxIOPS": "3000"})
        volume = cinder("create_volume", type_id)
        guest.run_command("true")
        connection = cinder("attach_volume", volume, "host-0", guest.uuid)
        source("attach_volume", connection, "/dev/vda")
        assert guest.wait_for_device("vda") == volume[:20]
        grant = hosts[0].directory / f"access/volume-{volume}"
        assert str(grant.readlink()) == f"/run/libvirt/qemu/{guest.name}.pid"
        (flow,) = cluster.run_json("flow", "list")
        assert (flow["reservation"], flow["limit"]) == (500, 3000)

        guest.write_text("vda", "first")
        snapshot = cinder("create_snapshot", volume)
        guest.write_text("vda", "second")
        clones = {
            "first": cinder("create_volume", type_id, snapshot_id=snapshot),
            "second": cinder("create_volume", type_id, size=2, source_volid=volume),
        }
        guest.write_text("vda", "third")
        cinder("extend_volume", volume, 3)
        source("extend_volume", connection, 3 * GIB)
        wait_until(lambda: guest.run_command("blockdev --getsize64 /dev/vda") == str(3 * GIB))

        source_connection = connection
        connection = cinder("attach_volume", volume, "host-1", guest.uuid)
        destination("connect_volume", connection)
        guest.migrate_domain(hosts[1])
        cinder("detach_volume", source_connection, repeat_count=2)
        assert list_hosts(cluster, volume) == ["host-1"]
        assert guest.read_text("vda") == "third"
        guest.write_text("vda", "fourth")
        destination("detach_volume", connection, "/dev/vda")
        cinder("detach_volume", connection, repeat_count=2)
        assert list((hosts[1].directory / "access").iterdir()) == []

        cinder("revert_volume", volume, snapshot)
        assert get_disk(cluster, volume)["size_bytes"] == 3 * GIB
        cinder("delete_snapshot", snapshot)
        for text, volume_id in [("first", volume), *clones.items()]:
            connection = cinder("attach_volume", volume_id, "host-1", guest.uuid)
            destination("attach_volume", connection, "/dev/vda")
            assert guest.wait_for_device("vda") == volume_id[:20]
            assert guest.read_text("vda") == text
            destination("detach_volume", connection, "/dev/vda")
            cinder("detach_volume", connection)
            assert get_disk(cluster, volume_id)["snapshot_count"] == 0
            cinder("delete_volume", volume_id)
        assert cluster.run_json("disk", "list") == []


def test_policies_follow_the_qos_specifications(cluster, cinder):
    def get_rates(volume_id):
        disk = get_disk(cluster, volume_id)
        return disk["reservation"], disk["limit"], disk["bandwidth"]

    gold, qos_id = cinder("create_type", {"minIOPS": "100", "maxBytesPerSecond": str(MIB)})
    plain, _ = cinder("create_type")
    volumes = [cinder("create_volume", type_id) for type_id in (gold, gold, plain)]
    cinder("retype_volume", volumes[1], plain)
    cinder("retype_volume", volumes[2], gold)
    cinder("update_qos", qos_id, {"maxIOPS": "700"})
    statistics = cinder("get_statistics")
    assert 0 < statistics["free_capacity_gb"] <= statistics["total_capacity_gb"] < 3
    assert list(map(get_rates, volumes)) == [(100, 700, MIB), (0, 0, 0), (100, 700, MIB)]
    for specs, message in [({"minIops": "1"}, "minIops=1"), ({"minIOPS": "999999"}, "capacity")]:
        with pytest.raises(ServiceError, match=message):
            cinder("create_volume", cinder("create_type", specs)[0])
    for volume in volumes:
        cinder("delete_volume", volume)
    cinder("delete_qos", qos_id)
    cinder("get_statistics")
    assert qos_id not in cluster.run("policy", "list").stdout
    assert cluster.run_json("disk", "list") == []


def test_thick_volume_has_reserved_space(cluster, cinder):
    thick, _ = cinder("create_type", extra_specs={"provisioning:type": "thick"})
    before = cinder("get_statistics")
    volume = cinder("create_volume", thick)
    assert get_disk(cluster, volume)["reserve_space"]
    wait_until(
        lambda: cinder("get_statistics")["free_capacity_gb"] < before["free_capacity_gb"] - 0.9
    )
    with pytest.raises(ServiceError, match="room"):
        cinder("create_volume", thick, size=8)
    cinder("delete_volume", volume)


def test_image_is_copied_to_a_volume_and_back(cluster, cinder, tmp_path):
    (tmp_path / "image").write_bytes(random.randbytes(4 * MIB))
    volume = cinder("create_volume", cinder("create_type")[0])
    cinder("copy_image_to_volume", volume, str(tmp_path / "image"))
    cinder("copy_volume_to_image", volume, str(tmp_path / "upload"))
    assert (tmp_path / "upload").stat().st_size == GIB
    run_program("qemu-img", "compare", "-f", "raw", "-F", "raw", *tmp_path.iterdir())
    assert get_disk(cluster, volume)["snapshot_count"] == 0
    cinder("delete_volume", volume)


def test_attachment_survives_a_resize_and_ends_in_an_evacuation(cluster, cinder):
    volume = cinder("create_volume", cinder("create_type")[0])
    instance_id = str(uuid.uuid4())
    old, new = (cinder("attach_volume", volume, "host-2", instance_id) for _ in range(2))
    assert old["data"]["socket_path"] == new["data"]["socket_path"]
    cinder("detach_volume", old)
    assert list_hosts(cluster, volume) == ["host-2"]
    cluster.control("kill", "host-2", cluster.get_status()["leader"])
    cinder("detach_volume", new)
    connection = cinder("attach_volume", volume, "host-1", instance_id)
    assert list_hosts(cluster, volume) == ["host-1"]
    cinder("detach_volume", connection)
    cinder("delete_volume", volume)
