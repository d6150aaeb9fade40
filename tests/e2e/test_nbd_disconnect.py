"""The writes before NBD_CMD_DISC take effect, also if the client closes without their replies."""

import select

import psutil
from local_cluster import get_socket_path, wait_until
from raw_nbd_client import DISCONNECT, WRITE, RawNbdClient
from socket_holder import find_agent

SECTOR = b"x" * 512
WRITE_COUNT = 8


def test_writes_before_a_disconnect_outlive_a_close_with_an_unread_reply(start_cluster):
    cluster = start_cluster(servers=3, hosts=1, managers=1, etcd=1, server_iops=0)
    path = get_socket_path(cluster.create_attached_disk("vm"))
    agent = find_agent(cluster)
    with RawNbdClient(path) as writer:
        writer.send_request(WRITE, 0, 0, len(SECTOR), SECTOR)
        assert select.select([writer.socket], [], [], 60)[0]
        agent.suspend()
        try:
            wait_until(lambda: agent.status() == psutil.STATUS_STOPPED, "the agent stops")
            for index in range(1, WRITE_COUNT):
                writer.send_request(WRITE, index, index * len(SECTOR), len(SECTOR), SECTOR)
            writer.send_request(DISCONNECT, WRITE_COUNT)
            writer.socket.close()
        finally:
            agent.resume()
    expected = SECTOR * WRITE_COUNT
    with RawNbdClient(path) as reader:
        wait_until(lambda: reader.read_data(0, len(expected)) == expected, "the writes take effect")
