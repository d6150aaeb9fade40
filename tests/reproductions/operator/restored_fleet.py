"""Many attached disks with one NBD client each, checked across a metadata restore."""

import os
import resource
import time
from concurrent.futures import ThreadPoolExecutor

from operator_pool import ApiConnection, Cluster, NbdClient, parse_socket_path

DETACH_THREAD_COUNT = 64
RECONNECT_SECONDS = 15
MAX_ROUND_COUNT = 5
TIME_LIMIT_SECONDS = 180


class Fleet:
    def __init__(self, cluster, disk_count):
        self.cluster = cluster
        self.hosts = cluster.list_names("host", "hosts")
        self.names = [f"disk-{index}" for index in range(disk_count)]
        self.host_offset = 0
        disks = [{"name": name, "size_bytes": 1 << 26} for name in self.names]
        cluster.call_api("POST", "/v1/bulk/create", {"disks": disks})

    def attach_disks(self):
        attachments = [
            {"disk": name, "host": self.hosts[(index + self.host_offset) % len(self.hosts)]}
            for index, name in enumerate(self.names)
        ]
        exports = self.cluster.call_api("POST", "/v1/bulk/attach", {"attachments": attachments})
        self.paths = {item["disk"]: parse_socket_path(item["nbd_uri"]) for item in exports["items"]}

    def detach_disks(self):
        url = self.cluster.get_status()["dashboard_url"]

        def detach_slice(index):
            connection = ApiConnection(self.cluster, url)
            for name in self.names[index::DETACH_THREAD_COUNT]:
                status, body = connection.send_request("POST", f"/v1/disks/{name}/detach", {})
                if status != 200:
                    raise RuntimeError(f"the detach of {name} failed: {body}")

        with ThreadPoolExecutor(DETACH_THREAD_COUNT) as executor:
            list(executor.map(detach_slice, range(DETACH_THREAD_COUNT)))

    def list_disks_lost_in_restore(self):
        """Returns the disks whose connection closed and whose socket did not return."""
        clients = {name: NbdClient(path) for name, path in self.paths.items()}
        for client in clients.values():
            client.write_data(0, b"A" * 512)
        # The servers poll the revocations once per second.
        time.sleep(2)
        self.cluster.restore_metadata()
        time.sleep(4)
        closed_names = []
        for name, client in clients.items():
            try:
                client.write_data(0, b"B" * 512)
            except OSError:
                closed_names.append(name)
            client.close()
        if closed_names:
            time.sleep(RECONNECT_SECONDS)
        return [name for name in closed_names if not os.path.exists(self.paths[name])]


def run_rounds(host_count, disk_count, change_attachments):
    """Repeats backup, change_attachments(fleet) and restore, because the fault is a race."""
    _, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
    deadline = time.monotonic() + TIME_LIMIT_SECONDS
    expected = f"expected all {disk_count} clients to keep their disks across the restore"
    with Cluster(hosts=host_count) as cluster:
        fleet = Fleet(cluster, disk_count)
        fleet.attach_disks()
        for round_count in range(1, MAX_ROUND_COUNT + 1):
            cluster.back_up_metadata()
            change_attachments(fleet)
            if lost_names := fleet.list_disks_lost_in_restore():
                uri = cluster.run_json("disk", "show", lost_names[0])["nbd_uri"] or ""
                return (
                    True,
                    (
                        f"{expected}, got {len(lost_names)} closed connections in restore "
                        f"{round_count} whose sockets did not return (one is now "
                        f"{os.path.basename(uri)!r}), at health {cluster.get_status()['health']}"
                    ),
                )
            if time.monotonic() > deadline:
                break
        return False, f"{expected}, got that in {round_count} restores"
