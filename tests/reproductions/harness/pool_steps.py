"""Operator steps and NBD probes that the reproduction scripts share."""

import random
import re
import socket
import time

from operator_pool import NbdClient, wait_until

MIB = 1 << 20


def create_filled_disk(cluster, name, filled_mib, size="4G"):
    cluster.run("disk", "create", name, "--size", size)
    client = NbdClient(cluster.attach_disk(name, "host-0"))
    for index in range(filled_mib):
        client.write_data(index * MIB, b"\x5a" * MIB)
    return client


def wait_until_settled(cluster):
    def is_settled():
        status = cluster.get_status()
        return status["ready"] and status["moving_groups"] == 0

    time.sleep(3)
    wait_until(is_settled, "no degraded or moving group", 120)


def add_server(cluster, name, size, failure_domain=None, check=True):
    path = cluster.directory / "cluster.toml"
    text = path.read_text()
    host = re.search(r'"(127[.\d]+):', text)[1]
    with socket.socket() as listener:
        listener.bind((host, 0))
        port = listener.getsockname()[1]
    text += f'\n[[servers]]\nname = "{name}"\naddress = "{host}:{port}"\nsize = "{size}"\n'
    text += "device_model = { iops = 10000 }\n"
    if failure_domain:
        text += f'failure_domain = "{failure_domain}"\n'
    path.write_text(text)
    cluster.run("config", "generate", path, "--output", cluster.directory)
    cluster.control("start", name)
    return cluster.run("server", "add", name, check=check)


def measure_writes(client, start_mib, end_mib, duration):
    """Returns (write count, error count, longest wait in seconds) of random 64 KiB writes."""
    write_count = error_count = longest_wait = 0
    deadline = time.monotonic() + duration
    while time.monotonic() < deadline:
        start = time.monotonic()
        try:
            client.write_data(random.randrange(start_mib * 16, end_mib * 16) << 16, b"\x5a" * 65536)
        except TimeoutError:
            return write_count, error_count, time.monotonic() - start
        except OSError:
            error_count += 1
        write_count += 1
        longest_wait = max(longest_wait, time.monotonic() - start)
        time.sleep(0.005)
    return write_count, error_count, longest_wait
