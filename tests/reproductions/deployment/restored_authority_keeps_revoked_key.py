#!/usr/bin/python3
"""`config generate` in a restored copy of its directory confirms a revocation without effect (X9).

A client gets a new key after the copy, and is later deleted from the cluster file. --reissue
replaces that key instead. --admin gives it access to etcd, which the copy cannot revoke.
--own replaces the key of the command itself. --added adds the client after the copy.
--backup-only makes it use its key only for `metadata backup`.
--unrecorded adds it while the managers are down, and does not use its key before the deletion.
--control takes the copy after the new key."""

import shutil
import sys
import time

from deployed_cluster import log_message, run_script


def reissue_own_key(pool, is_control):
    pool.start_pool()
    backup_directory = shutil.copytree(pool.output_directory, pool.root / "backup")
    pool.generate_files("--reissue", "admin")
    if not is_control:
        shutil.rmtree(pool.output_directory)
        backup_directory.rename(pool.output_directory)
    result = pool.generate_files("--reissue", "admin", check=False)
    return ("has a valid key" in result.stderr) == is_control, (
        f"expected an error exactly if the previous key stays valid, got {result.stderr!r}"
    )


def run_scenario(pool, is_control):
    if "--own" in sys.argv:
        return reissue_own_key(pool, is_control)
    role = "admin" if "--admin" in sys.argv else "viewer"
    if "--added" not in sys.argv:
        pool.add_node("clients", "monitor", role=role)
    pool.start_pool()
    backup_directory = shutil.copytree(pool.output_directory, pool.root / "backup")
    if "--added" in sys.argv:
        pool.add_node("clients", "monitor", role=role)
        managers = pool.list_names("managers") if "--unrecorded" in sys.argv else []
        for name in managers:
            pool.stop_node(name)
        result = pool.generate_files(check=not managers)
        for name in managers:
            pool.start_node(name)
        pool.wait_until_ready()
        if result.returncode != 0:
            if (pool.output_directory / "clients/monitor").exists():
                return True, f"expected no key after the refusal {result.stderr!r}"
            pool.generate_files()
    else:
        pool.generate_files("--reissue", "monitor")
    credentials = shutil.copytree(pool.output_directory / "clients/monitor", pool.root / "monitor")
    if "--backup-only" in sys.argv:
        backup_path = pool.root / "metadata.json"
        pool.run_command("metadata", "backup", backup_path, config=credentials / "client.toml")
        time.sleep(5)
    elif "--added" in sys.argv and "--unrecorded" not in sys.argv:
        pool.run_command("status", config=credentials / "client.toml")
    if not is_control:
        shutil.rmtree(pool.output_directory)
        backup_directory.rename(pool.output_directory)
    if "--reissue" in sys.argv:
        result = pool.generate_files("--reissue", "monitor", check=False)
    else:
        del pool.sections["clients"]["monitor"]
        result = pool.generate_files(check=False)
        if "--added" in sys.argv and "'monitor', which another copy" in result.stderr:
            result = pool.generate_files("--force", check=False)
    log_message(result.stdout + result.stderr)
    time.sleep(5)
    status = pool.run_command("status", config=credentials / "client.toml", check=False).returncode
    is_reported = result.returncode != 0 and "etcd still accepts" in result.stderr
    return status == 0 or is_reported != ("--admin" in sys.argv and not is_control), (
        "expected a refused key, and an error exactly if etcd accepts it, got status"
        f" {result.returncode} from 'config generate' and {status} from a request with that key"
    )


run_script(run_scenario, hosts=0, server_size="64M")
