"""Common set-up of the reproduction scripts."""
import argparse
import signal
import sys
import tempfile
import time
import traceback

import nbd

from history_pool import LocalPool, SetupError, enter_network_namespace


def connect_nbd(uri, timeout=10):
    deadline = time.monotonic() + timeout
    while True:
        handle = nbd.NBD()
        handle.add_meta_context("base:allocation")
        try:
            handle.connect_uri(uri)
            return handle
        except nbd.Error:
            if time.monotonic() > deadline:
                raise
            time.sleep(0.005)


def wait_for_reply(handle, cookie, timeout):
    """Returns "ok", "timeout" or the name of the error."""
    deadline = time.monotonic() + timeout
    try:
        while not handle.aio_command_completed(cookie):
            if time.monotonic() > deadline:
                return "timeout"
            handle.poll(50)
    except nbd.Error as error:
        return error.errno
    return "ok"


def wait_until(predicate, timeout, description):
    deadline = time.monotonic() + timeout
    while not predicate():
        if time.monotonic() > deadline:
            raise SetupError(f"expected {description} within {timeout} s")
        time.sleep(0.1)


def run_reproduction(description, reproduce, **choices):
    """Calls reproduce(pool, options), which returns (whether the bug showed, last line), and
    exits."""
    parser = argparse.ArgumentParser(
        description=description, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--control", action="store_true", help="leaves the trigger out")
    for name, values in choices.items():
        parser.add_argument("--" + name, choices=values, default=values[0])
    options = parser.parse_args()
    enter_network_namespace()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    with tempfile.TemporaryDirectory(prefix="reproduction-") as directory:
        pool = LocalPool(directory + "/pool")
        try:
            status, message = reproduce(pool, options)
        except Exception as error:
            traceback.print_exc()
            status, message = 2, f"set-up failed: {error}"
        finally:
            pool.control_nodes("down")
    print(message)
    sys.exit(int(status))
