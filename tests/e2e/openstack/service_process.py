"""Runs an OpenStack service's code in a process of its own, and calls its methods."""

import json
import os
import subprocess
import sys
import traceback
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parents[3]
DRIVER_DIRECTORY = REPOSITORY / "src/openstack"
PACKAGE_DIRECTORY = REPOSITORY / "build/openstack/usr/lib/python3/dist-packages"


class ServiceError(Exception):
    """Has the traceback of a call."""


class ServiceProcess:
    """The process is root in a user namespace, and has `run_directory` as /run."""

    def __init__(self, script, run_directory, *arguments):
        assert PACKAGE_DIRECTORY.exists(), "run tests/e2e/openstack/download-packages.sh"
        command = ["unshare", "--map-root-user", "--mount", "sh", "-ec"]
        command += ['mount --bind "$0" /run; exec "$@"', run_directory]
        command += [sys.executable, "-Wignore", Path(__file__).with_name(script), *arguments]
        self.process = subprocess.Popen(
            command,
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            text=True,
            env={**os.environ, "PYTHONPATH": f"{PACKAGE_DIRECTORY}:{DRIVER_DIRECTORY}"},
        )

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.process.kill()
        self.process.communicate()

    def call_method(self, name, *arguments, **options):
        print(json.dumps([name, arguments, options]), file=self.process.stdin, flush=True)
        reply = json.loads(self.process.stdout.readline())
        if "error" in reply:
            raise ServiceError(reply["error"])
        return reply["result"]


def serve_calls(service):
    for line in sys.stdin:
        name, arguments, options = json.loads(line)
        try:
            reply = {"result": getattr(service, name)(*arguments, **options)}
        except Exception:
            reply = {"error": traceback.format_exc()}
        print(json.dumps(reply), flush=True)
