"""REST client and latency probe for this directory's scripts."""

import http.client
import json
import multiprocessing
import random
import re
import ssl
import time

import nbd

from local_pool import BLOCK_BYTES, connect_nbd


class ApiClient:
    """One connection to a manager's REST API."""

    def __init__(self, pool, manager_index=0, timeout=120):
        credentials = pool.directory / "clients/admin"
        context = ssl.create_default_context(cafile=credentials / "ca.crt")
        context.load_cert_chain(credentials / "identity.crt", credentials / "identity.key")
        address = re.findall(r'https://([^"]+)', (pool.directory / "client.toml").read_text())[
            manager_index
        ]
        self.connection = http.client.HTTPSConnection(address, context=context, timeout=timeout)

    def send_request(self, method, path, body=None):
        """Returns (status, decoded body). The status is 0 after a connection error."""
        try:
            self.connection.request(
                method,
                path,
                None if body is None else json.dumps(body),
                {"Content-Type": "application/json"},
            )
            response = self.connection.getresponse()
            return response.status, json.loads(response.read() or "null")
        except (OSError, http.client.HTTPException) as error:
            self.connection.close()
            return 0, repr(error)


class StallProbe:
    """Writes and verifies one random block at a time in a child process."""

    def __init__(self, pool, uri, offsets=None, interval=0.01):
        self.longest_latency = multiprocessing.Value("d", 0)
        self.request_start = multiprocessing.Value("d", time.monotonic())
        self.error_count = multiprocessing.Value("i", 0)
        self.process = multiprocessing.Process(
            target=self.run_requests, args=(uri, offsets, interval), daemon=True
        )
        self.process.start()
        pool.cleanup_actions.append(self.process.kill)

    def run_requests(self, uri, offsets, interval):
        handle = connect_nbd(uri)
        offsets = offsets or range(0, min(handle.get_size(), 32 << 20), 64 << 10)
        deadline = time.monotonic() + 900
        try:
            while time.monotonic() < deadline:
                offset, data = random.choice(offsets), random.randbytes(BLOCK_BYTES)
                self.request_start.value = start = time.monotonic()
                handle.pwrite(data, offset)
                self.error_count.value += handle.pread(BLOCK_BYTES, offset) != data
                self.longest_latency.value = max(
                    self.longest_latency.value, time.monotonic() - start
                )
                time.sleep(interval)
        except nbd.Error:
            self.error_count.value += 1

    def take_longest_stall(self):
        """Returns the longest latency in seconds since the last call, the pending request
        included."""
        stall = max(self.longest_latency.value, time.monotonic() - self.request_start.value)
        self.longest_latency.value = 0
        return round(stall, 2)
