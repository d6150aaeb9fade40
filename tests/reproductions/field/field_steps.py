"""Steps that the numbered scripts from 63 on share."""

import bisect
import json
import os
import random
import subprocess
import threading
import time

import nbd
from local_pool import SetupError

KIB, MIB, GIB, TIB = 1 << 10, 1 << 20, 1 << 30, 1 << 40
START_TIME = time.monotonic()


def log_message(text):
    print(f"[{time.monotonic() - START_TIME:6.1f} s] {text}", flush=True)


def run_program(*arguments, check=True, timeout=120, **options):
    command = [str(argument) for argument in arguments]
    result = subprocess.run(command, capture_output=True, text=True, timeout=timeout, **options)
    if check and result.returncode != 0:
        raise SetupError(f"{' '.join(command)}: {result.stdout}{result.stderr}")
    return result


def start_command(pool, *arguments, prefix=(), **options):
    """Starts `flowdisk ARGUMENTS`, with standard error merged into standard output."""
    return subprocess.Popen(
        [*prefix, "flowdisk", *map(str, arguments)],
        env=os.environ | {"FLOWDISK_CONFIG": str(pool.directory / "client.toml")},
        stdin=subprocess.DEVNULL,
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
        **options,
    )


def call_api(pool, method, path, body):
    body_path = pool.root / "request.json"
    body_path.write_text(json.dumps(body))
    return json.loads(pool.run("api", method, path, "--data", body_path).stdout)


def open_export(uri, *contexts):
    handle = nbd.NBD()
    for context in contexts:
        handle.add_meta_context(context)
    handle.connect_uri(uri)
    return handle


def write_contents(handle, data, offset=0):
    for start in range(0, len(data), MIB):
        handle.pwrite(data[start : start + MIB], offset + start)


def read_contents(handle):
    size = handle.get_size()
    return b"".join(handle.pread(min(MIB, size - start), start) for start in range(0, size, MIB))


def read_detached_disk(pool, name):
    handle = open_export(pool.attach_disk(name))
    contents = read_contents(handle)
    handle.shutdown()
    pool.run("disk", "detach", name)
    return contents


def list_disk_names(pool):
    return [disk["name"] for disk in pool.get_json("disk", "list")]


def export_snapshot(pool, snapshot, path, backing_path=None, **options):
    backing = ["--backing", backing_path] if backing_path else []
    return pool.run("snapshot", "export", snapshot, path, "--host", "host-0", *backing, **options)


def import_image(pool, name, path, *arguments, **options):
    return pool.run("disk", "import", name, path, "--host", "host-0", *arguments, **options)


class RandomLoad:
    """Keeps `depth` random reads and writes of 4 KiB in flight, on a thread of its own."""

    def __init__(self, handle, depth=64):
        self.handle, self.depth, self.completion_times, self.is_stopping = handle, depth, [], False
        self.thread = threading.Thread(target=self.issue_requests, daemon=True)
        self.thread.start()

    def record_completion(self, error):
        if error.value == 0:
            self.completion_times.append(time.monotonic())
        return 1

    def issue_requests(self):
        data, buffer = nbd.Buffer.from_bytearray(bytearray(os.urandom(4 * KIB))), nbd.Buffer(
            4 * KIB
        )
        size = self.handle.get_size()
        while not self.is_stopping:
            while self.handle.aio_in_flight() < self.depth:
                offset = random.randrange(0, size, 4 * KIB)
                if random.random() < 0.5:
                    self.handle.aio_pwrite(data, offset, self.record_completion)
                else:
                    self.handle.aio_pread(buffer, offset, self.record_completion)
            self.handle.poll(100)

    def stop_requests(self):
        self.is_stopping = True
        self.thread.join()

    def compute_window_rates(self, start, end):
        """Returns the IOPS of the windows of 5 s between two monotonic times, in steps of 1 s."""
        counts = [
            bisect.bisect(self.completion_times, start + second)
            for second in range(int(end - start) + 1)
        ]
        return [(later - earlier) / 5 for earlier, later in zip(counts, counts[5:])]
