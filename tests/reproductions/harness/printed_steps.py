"""Executes the steps that `flowdisk config generate` prints, in their order."""

import re
import shutil
import time

from deployed_cluster import SetupError, log_message, wait_until


def follow_steps(pool, text, pause_seconds=5, wait_seconds=15):
    """Restarts follow docs/operations.md, Rolling restart. Returns the commands that failed.

    A `flowdisk wait` that times out is recorded, and the next step follows."""
    failures = []

    def run_step_command(*arguments):
        result = pool.run_command(*arguments, check=False)
        log_message(
            f"  flowdisk {' '.join(map(str, arguments))}: status {result.returncode} "
            f"{result.stderr.strip()[:300]}"
        )
        if result.returncode != 0:
            failures.append(f"{' '.join(map(str, arguments))}: {result.stderr.strip()[:200]}")

    def is_rebuilt():
        status = pool.run_json("status")
        return status["degraded_groups"] == status["unavailable_groups"] == 0

    def erase_device(name):
        pool.stop_node(name)
        (pool.get_state_directory(name) / "device").unlink()

    def replace_device(name):
        erase_device(name)
        pool.install_files(name)
        pool.start_node(name)
        time.sleep(pause_seconds)

    for line in text.splitlines():
        if re.search(r"node directories are in|client configuration is|has the revocations", line):
            continue
        log_message(f"step: {line}")
        names = line.rpartition(": ")[2].split(", ")
        if line.startswith("Install and start"):
            for name in names:
                pool.install_files(name)
                pool.start_node(name)
                time.sleep(pause_seconds)
        elif line.startswith("Install the new files and restart"):
            for name in names:
                if "without 'flowdisk wait'" not in line:
                    run_step_command("wait", "--timeout", wait_seconds)
                pool.install_files(name)
                pool.restart_node(name)
                time.sleep(pause_seconds)
        elif line.startswith("Install the new files, which apply at the next start"):
            pool.install_files(*names)
        elif match := re.fullmatch(r"Stop (\S+)", line):
            pool.stop_node(match[1])
        elif line.startswith("Replace every copy of these directories"):
            # The pool's commands use the generated directories themselves.
            continue
        elif line.startswith("Nodes with different plaintext_data"):
            continue
        elif line.startswith("Install the new etcd.crl"):
            for name in pool.list_names("etcd"):
                shutil.copy(
                    pool.output_directory / "nodes" / name / "etcd.crl",
                    pool.get_installed_directory(name),
                )
        elif match := re.match(r"Stop (\S+), install its files, and start it with an empty", line):
            pool.stop_node(match[1])
            pool.install_files(match[1])
            shutil.rmtree(pool.get_state_directory(match[1]) / "etcd", ignore_errors=True)
            pool.start_node(match[1])
            time.sleep(pause_seconds)
        elif match := re.match(r"Replace the device of (\S+): after 'flowdisk wait'", line):
            run_step_command("wait", "--timeout", wait_seconds)
            replace_device(match[1])
        elif match := re.match(r"Replace the device of (\S+): stop it, wait until", line):
            pool.stop_node(match[1])
            if not wait_until(is_rebuilt, wait_seconds):
                failures.append(f"the groups of {match[1]} were not rebuilt")
            replace_device(match[1])
        elif match := re.match(r"Start (\S+) with its new files and a blank device", line):
            replace_device(match[1])
        elif match := re.match(r"Stop (\S+), and erase its device", line):
            erase_device(match[1])
        elif match := re.match(r"Stop (\S+), and run: flowdisk (.*)", line):
            pool.stop_node(match[1])
            run_step_command(*match[2].split())
        elif match := re.match(r"An existing pool also needs: flowdisk (.*)", line):
            run_step_command(*match[1].split())
        else:
            raise SetupError(f"printed_steps.py has no rule for the step '{line}'")
    return failures
