"""Space accounting and reclamation, on running processes."""

import errno
import random

import nbd
import pytest
from local_cluster import connect_nbd, wait_until

KIB = 1 << 10
MIB = 1 << 20
TIB = 1 << 40
CHUNK_BYTES = 256 * KIB
SERVER_BYTES = 32 * MIB
SERVER_COUNT = 3
RAW_POOL_BYTES = SERVER_COUNT * SERVER_BYTES
SMALL_CLUSTER_OPTIONS = {
    "servers": SERVER_COUNT,
    "server_size": SERVER_BYTES,
    "server_iops": 0,
    "managers": 1,
    "etcd": 1,
}


@pytest.fixture
def small_cluster(start_cluster):
    """New data can fill its stores to their capacity."""
    return start_cluster(**SMALL_CLUSTER_OPTIONS, set="pool.rebuild_reserve=false")


def generate_chunk(offset):
    return random.Random(offset).randbytes(CHUNK_BYTES)


def try_write_chunk(handle, offset):
    """Returns False if the write fails with ENOSPC."""
    try:
        handle.pwrite(generate_chunk(offset), offset)
    except nbd.Error as error:
        assert error.errnum == errno.ENOSPC, error
        return False
    return True


def write_chunks(handle, byte_count):
    """Retries each write until the pool has space for it."""
    for offset in range(0, byte_count, CHUNK_BYTES):
        wait_until(lambda: try_write_chunk(handle, offset), f"space for offset {offset}")


def fill_pool(handle):
    """Returns the number of bytes that were written before the first ENOSPC."""
    for offset in range(0, RAW_POOL_BYTES, CHUNK_BYTES):
        if not try_write_chunk(handle, offset):
            return offset
    pytest.fail(f"no ENOSPC after {RAW_POOL_BYTES} bytes")


def verify_chunks(handle, byte_count, get_expected=generate_chunk):
    mismatched_offsets = [
        offset
        for offset in range(0, byte_count, CHUNK_BYTES)
        if handle.pread(CHUNK_BYTES, offset) != get_expected(offset)
    ]
    assert not mismatched_offsets


def verify_image(handle, image):
    verify_chunks(handle, len(image), lambda offset: image[offset : offset + CHUNK_BYTES])


def restart_servers(cluster):
    servers = cluster.list_node_names("server")
    cluster.control("kill", *servers)
    cluster.control("start", *servers)


def get_used_bytes(cluster):
    return cluster.get_status()["used_bytes"]


def test_overwriting_does_not_fill_the_pool(small_cluster):
    image = bytearray(24 * MIB)
    assert 2 * len(image) > 0.7 * small_cluster.get_status()["capacity_bytes"]
    generator = random.Random(1)
    with connect_nbd(small_cluster.create_attached_disk("a", size=len(image))) as handle:
        written_bytes = 0
        while written_bytes < 3 * RAW_POOL_BYTES:
            alignment = generator.choice([512, 4 * KIB])
            data = generator.randbytes(generator.randrange(alignment, 128 * KIB, alignment))
            offset = generator.randrange(0, len(image) - len(data), alignment)
            handle.pwrite(data, offset)
            image[offset : offset + len(data)] = data
            written_bytes += len(data)
        restart_servers(small_cluster)
        verify_image(handle, image)


def test_full_pool_serves_reads_and_recovers_after_trim(small_cluster):
    with connect_nbd(small_cluster.create_attached_disk("a")) as handle:
        byte_count = fill_pool(handle)
        assert 2 * byte_count > 0.85 * small_cluster.get_status()["capacity_bytes"]
        verify_chunks(handle, byte_count)
        restart_servers(small_cluster)
        verify_chunks(handle, byte_count)
        handle.trim(RAW_POOL_BYTES, 0)
        write_chunks(handle, byte_count - MIB)
        verify_chunks(handle, byte_count - MIB)


def test_full_pool_is_overwritten_and_rebuilt_after_a_server_loss(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER_OPTIONS)
    with connect_nbd(cluster.create_attached_disk("a")) as handle:
        byte_count = fill_pool(handle)
        wait_until(lambda: "refuses new data" in str(cluster.get_status()), "the space report")
        assert cluster.get_status()["has_rebuild_space"]
        cluster.control("kill", "server-1")
        image = random.Random(1).randbytes(byte_count)
        for offset in range(0, byte_count, CHUNK_BYTES):
            handle.pwrite(image[offset : offset + CHUNK_BYTES], offset)
        wait_until(
            lambda: (status := cluster.get_status())["servers_up"] == SERVER_COUNT - 1
            and status["degraded_groups"] == 0,
            "the rebuild",
        )
        verify_image(handle, image)


def test_reserved_space_holds_without_managers_and_after_the_loss_of_a_server(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER_OPTIONS)
    payment_bytes = 12 * MIB
    payments_uri = cluster.create_attached_disk("payments", payment_bytes, reserve_space=True)
    thin_uri = cluster.create_attached_disk("thin", "1G")
    for arguments in (["create", "large", "--reserve-space"], ["resize", "payments"]):
        refusal = cluster.run("disk", *arguments, size="1G", check=False)
        assert refusal.returncode != 0
        assert "cannot reserve the space of disk" in refusal.stderr

    with connect_nbd(payments_uri) as payments, connect_nbd(thin_uri) as thin:
        cluster.control("kill", "manager-0")
        write_chunks(payments, payment_bytes)
        payments.zero(payment_bytes, 0, nbd.CMD_FLAG_NO_HOLE)
        thin_bytes = fill_pool(thin)
        cluster.control("kill", "server-0")
        for offset in range(0, payment_bytes, CHUNK_BYTES):
            assert try_write_chunk(payments, offset)
        verify_chunks(payments, payment_bytes)

        cluster.control("start", "manager-0", "server-0")
        cluster.wait_until_ready()
        assert cluster.run_json("disk", "show", "payments")["reserve_space"]
        payments.trim(payment_bytes, 0)
        wait_until(lambda: "reserved; " in cluster.run("status", check=False).stdout, "the report")
        cluster.run("disk", "release-space", "payments")
        write_chunks(thin, thin_bytes + payment_bytes // 2)
        refusal = cluster.run("disk", "reserve-space", "payments", check=False)
        assert "has room for" in refusal.stderr


def test_full_pool_attaches_disks_and_recovers_after_delete(small_cluster):
    with connect_nbd(small_cluster.create_attached_disk("a")) as handle:
        byte_count = fill_pool(handle)
    with connect_nbd(small_cluster.attach_disk("a", "host-1", force=True)) as handle:
        verify_chunks(handle, byte_count)
    with connect_nbd(small_cluster.create_attached_disk("b")) as handle:
        small_cluster.run("disk", "detach", "a")
        small_cluster.run("disk", "delete", "a")
        write_chunks(handle, byte_count - 4 * MIB)
        verify_chunks(handle, byte_count - 4 * MIB)


def test_deep_queues_on_a_full_pool_end_with_enospc(small_cluster):
    """The writes in flight when the pool becomes full are far more than its reserve."""
    request_bytes = 4 * MIB
    data = random.Random(1).randbytes(request_bytes)
    handles = [nbd.NBD() for _ in range(8)]
    results = {}
    for index, handle in enumerate(handles):
        handle.connect_uri(
            small_cluster.create_attached_disk(f"d{index}", host=f"host-{index % 2}")
        )
    for handle in handles:
        for offset in range(0, 8 * request_bytes, request_bytes):

            def record_result(error, key=(handle, offset)):
                results[key] = error.value
                return 1

            handle.aio_pwrite(data, offset, completion=record_result)

    def poll_handles():
        while sum(handle.poll(1) for handle in handles if handle.aio_in_flight() > 0) > 0:
            pass
        return all(handle.aio_in_flight() == 0 for handle in handles)

    wait_until(poll_handles, "every write has completed")
    assert set(results.values()) - {0} == {errno.ENOSPC}
    for (handle, offset), error_number in results.items():
        is_intact = error_number != 0 or handle.pread(request_bytes, offset) == data
        assert is_intact, f"offset {offset}"
    for handle in handles:
        handle.trim(8 * request_bytes, 0)
    write_chunks(handles[0], 16 * MIB)


def test_empty_16_tib_disk_uses_no_space(small_cluster):
    with connect_nbd(small_cluster.create_attached_disk("a", size="16T")) as handle:
        assert handle.get_size() == 16 * TIB
        last_offset = 16 * TIB - CHUNK_BYTES
        assert not any(handle.pread(CHUNK_BYTES, last_offset))
        for offset in range(0, 16 * TIB, TIB):
            handle.trim(2048 * MIB, offset)
        assert try_write_chunk(handle, last_offset)
        wait_until(lambda: get_used_bytes(small_cluster) >= 2 * CHUNK_BYTES, "the usage report")
        assert get_used_bytes(small_cluster) < 2 * MIB
    for server in small_cluster.list_node_names("server"):
        assert (
            small_cluster.get_state_directory(server) / "device"
        ).stat().st_blocks * 512 < 4 * MIB


def test_new_and_trimmed_ranges_never_show_old_data(small_cluster):
    with connect_nbd(small_cluster.create_attached_disk("a")) as handle:
        fill_pool(handle)
    small_cluster.run("disk", "detach", "a")
    small_cluster.run("disk", "delete", "a")
    image = bytearray(RAW_POOL_BYTES // 2)
    with connect_nbd(small_cluster.create_attached_disk("a")) as handle:
        verify_image(handle, image)
        write_chunks(handle, 16 * MIB)
        handle.trim(16 * MIB, 0)
        # The rest of each partly written block and page must stay zero.
        for offset in range(512, len(image), CHUNK_BYTES + 512):
            image[offset : offset + 512] = b"x" * 512
            handle.pwrite(b"x" * 512, offset)
        with connect_nbd(small_cluster.create_attached_disk("b")) as other_handle:
            for _ in range(3):
                write_chunks(other_handle, 24 * MIB)
        verify_image(handle, image)
        restart_servers(small_cluster)
        verify_image(handle, image)
