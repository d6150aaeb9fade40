#!/usr/bin/python3
"""virsh commands while a guest's 8 MiB request waits, for a limit of 10 or for paused servers (C10,
C13).

QEMU stops the guest's CPUs and then waits for GET_VRING_BASE, which the agent answers only after
the taken requests.
--variant COMMAND-limit or COMMAND-outage, where COMMAND is suspend, reset, migrate or destroy.
Afterwards the domain is destroyed and started again, and earlier data is verified.
--control issues requests of 4 KiB under the limit, and pauses no server.
"""

import concurrent.futures
import subprocess
import threading
import time

from guest_harness import MIB, log_message, run_scenario

BLOCKS, MAX_SECONDS, OUTAGE_SECONDS = "/dev/vda 0 4096 16 8192 16 7", 15, 60
PAUSED_SERVERS = ["server-0", "server-1", "server-2"]


def run_test(environment, arguments):
    command, cause = arguments.variant.split("-")
    host, destination = environment.start_libvirt_hosts(2, server_count=4)
    cluster, domain = environment.cluster, environment.write_domain()
    cluster.run_command("disk", "create", "payments", "--size=64M")
    host.run_virsh("create", domain)
    host.wait_for_boot()
    host.run_command(f"guest_io write {BLOCKS}")
    host.run_command(
        "echo 16 >/proc/sys/vm/nr_hugepages; echo 16384 >/sys/block/vda/queue/max_sectors_kb"
    )
    timer = threading.Timer(OUTAGE_SECONDS, cluster.control_nodes, ["resume", *PAUSED_SERVERS])
    environment.cleanup.callback(timer.cancel)
    if cause == "limit":
        cluster.run_command("disk", "set-policy", "payments", "--limit=10")
        time.sleep(1)
    elif not arguments.control:
        cluster.control_nodes("pause", *PAUSED_SERVERS)
        timer.start()
    shape = "4096 512 8192 256" if arguments.control else f"{8 * MIB} 1 0 1"
    host.run_command(f"USE_HUGE_PAGES=1 guest_io write /dev/vda {MIB + 512} {shape} 9 >/dev/null &")
    time.sleep(1)
    host.run_command(
        f"USE_HUGE_PAGES=1 guest_io check /dev/vda {32 * MIB + 1536} {shape} 9 >/dev/null &"
    )
    time.sleep(2)
    log_message("reads and writes in flight: " + host.run_command("cat /sys/block/vda/inflight"))
    start_time = time.monotonic()

    def run_domain_command():
        options = [
            destination.uri,
            f"--migrateuri=unix://{destination.directory}/migration",
            "--live",
        ]
        result = host.run_virsh(
            command,
            "payments",
            *(options if command == "migrate" else []),
            check=False,
            timeout=220,
        )
        return result, time.monotonic() - start_time

    with concurrent.futures.ThreadPoolExecutor() as executor:
        future = executor.submit(run_domain_command)
        time.sleep(6)
        try:
            host.run_virsh(
                "qemu-monitor-command",
                "payments",
                "--hmp",
                "info status",
                check=False,
                timeout=MAX_SECONDS,
            )
            is_monitor_blocked = False
        except subprocess.TimeoutExpired:
            is_monitor_blocked = True
        if command == "migrate" and is_monitor_blocked:
            try:
                host.run_command("true", 20)
                log_message("the guest's console answers")
            except TimeoutError:
                log_message("the guest's console has not answered for 20 s")
        result, seconds = future.result()
    summary = (
        f"expected '{command}' and the monitor within {MAX_SECONDS} s, got status"
        f" {result.returncode} after {seconds:.1f} s, is_monitor_blocked={is_monitor_blocked}"
    )
    log_message(f"{summary} {result.stderr.strip()}")
    if command == "migrate" and result.returncode == 0:
        host = destination
        statistics = host.run_virsh("domjobinfo", "payments", "--completed", check=False).stdout
        log_message(
            [" ".join(line.split()) for line in statistics.splitlines() if "downtime" in line]
        )
    host.run_virsh("destroy", "payments", check=False)
    exports = cluster.list_exports()
    if timer.is_alive():
        timer.join()
    cluster.run_command("disk", "set-policy", "payments", "--limit=0")
    log_message(f"exports after the destruction: {exports}; now: {cluster.list_exports()}")
    if (result := destination.run_virsh("create", domain, check=False)).returncode != 0:
        return True, f"{summary}, and a refused start: {' '.join(result.stderr.split())[-160:]}"
    destination.wait_for_boot()
    check = destination.run_command(f"guest_io check {BLOCKS}", check=False)
    has_failed = seconds > MAX_SECONDS or is_monitor_blocked or bool(exports) or "ERROR" in check
    return (
        has_failed,
        f"{summary}, exports {exports} after 'destroy', and {check} after a new start",
    )


run_scenario(
    run_test,
    [
        f"{command}-{cause}"
        for cause in ("limit", "outage")
        for command in ("migrate", "suspend", "reset", "destroy")
    ],
)
