#!/usr/bin/python3
"""One agent restart while a VM is paused, boots, or waits for an incoming migration, hangs its disk
for ever.

If the socket closes while the device is stopped, QEMU 7.2 reconnects without a new handshake, and
later starts the device on that connection (C6, C12, C13, C17).
--variant pause: virsh suspend, restart the agent with SIGTERM, virsh resume. The agent has no
memory
table, because it offers CONFIGURE_MEM_SLOTS, and closes the connection.
--variant migration: the destination's agent restarts early in a live migration. It does not answer
ADD_MEM_REG, because REPLY_ACK was not negotiated again. QEMU hangs after the source has stopped.
--variant boot: the agent restarts while the kernel boots, before it has started a second disk.
--control restarts the agent while the device runs.
"""

import concurrent.futures
import re
import time

from guest_harness import log_message, run_scenario, wait_until

BLOCKS, TIMEOUT_SECONDS = "/dev/vda 0 4096 16 8192 1 7", 40


def run_boot_test(environment, host, is_control):
    environment.cluster.run_command("disk", "create", "second", "--size=64M")
    domain = environment.write_domain()
    element = re.search("<disk .*</disk>", domain.read_text(), re.DOTALL)[0]
    elements = element + element.replace("payments", "second").replace("vda", "vdb")
    domain.write_text(
        domain.read_text()
        .replace(element, elements)
        .replace("<cmdline>", "<cmdline>DRIVER_DELAY=8 ")
    )
    host.run_virsh("create", domain)
    time.sleep(3)
    if is_control:
        host.wait_for_boot()
    environment.cluster.restart_node(host.name, "stop")
    try:
        host.wait_for_boot(60)
        host.run_command(f"guest_io write {BLOCKS.replace('vda', 'vdb')}", TIMEOUT_SECONDS)
    except TimeoutError as error:
        return True, f"expected a boot and 16 writes to the second disk, got: {error}"
    return False, "expected a boot and 16 writes to the second disk, got that"


def run_test(environment, arguments):
    source, destination = environment.start_libvirt_hosts(2)
    cluster = environment.cluster
    cluster.run_command("disk", "create", "payments", "--size=64M")
    if arguments.variant == "boot":
        return run_boot_test(environment, source, arguments.control)
    source.run_virsh("create", environment.write_domain())
    source.wait_for_boot()
    source.run_command(f"guest_io write {BLOCKS}")
    host = source if arguments.variant == "pause" else destination

    def restart_agent():
        cluster.restart_node(host.name, "stop")
        time.sleep(5)

    if arguments.control:
        restart_agent()
    if arguments.variant == "pause":
        source.run_virsh("suspend", "payments")
        if not arguments.control:
            restart_agent()
        source.run_virsh("resume", "payments")
    else:
        executor = concurrent.futures.ThreadPoolExecutor()
        migration = executor.submit(
            source.migrate_domain, destination, "--live", "--bandwidth=1", check=False
        )
        wait_until(lambda: ("host-1", 1) in cluster.list_exports(), "the destination's QEMU")
        time.sleep(3)
        if not arguments.control:
            restart_agent()
        source.run_virsh("migrate-setspeed", "payments", 1000)
        try:
            host = destination if migration.result(60).returncode == 0 else source
        except TimeoutError:
            state = source.run_virsh("domstate", "--reason", "payments", check=False).stdout.strip()
            return (
                True,
                f"expected a migration of 2 s, got none within 60 s; the source is '{state}'",
            )
    log_message(f"state on {host.name}: {host.run_virsh('domstate', 'payments').stdout.strip()}")
    try:
        host.run_command(f"guest_io check {BLOCKS}", TIMEOUT_SECONDS)
    except TimeoutError:
        log_message(
            f"exports: {cluster.list_exports()}; health: {cluster.get_json('status')['health']}"
        )
        for path in host.directory.rglob("qemu/log/payments.log"):
            log_message("QEMU's log: " + " | ".join(path.read_text().splitlines()[-4:]))
        return True, f"expected 16 reads to complete, got none within {TIMEOUT_SECONDS} s"
    return False, "expected 16 reads to complete, got that"


run_scenario(run_test, ["pause", "migration", "boot"])
