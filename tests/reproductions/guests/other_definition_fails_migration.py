#!/usr/bin/python3
"""A live migration fails if an unrelated domain is defined on its destination meanwhile (C13).

The hook compares the modification time of the directory of all definitions between its "migrate"
and "prepare" calls. --control only reads the unrelated domain's definition.
"""

import threading

from guest_harness import run_scenario

MIGRATION_COUNT = 8
OTHER_DOMAIN = """<domain type="qemu"><name>other</name><memory unit="MiB">64</memory>
<uuid>5d1c7a52-0f0e-4a55-9a0b-3f6d2f1b8c11</uuid><os><type arch="x86_64">hvm</type></os></domain>"""


def run_test(environment, arguments):
    source, destination = hosts = environment.start_libvirt_hosts(2)
    environment.cluster.run_command("disk", "create", "payments", "--size=64M")
    source.run_virsh("define", environment.write_domain())
    source.run_virsh("start", "payments")
    source.wait_for_boot()
    other_path = environment.directory / "other.xml"
    other_path.write_text(OTHER_DOMAIN)
    for host in hosts:
        host.run_virsh("define", other_path)
    stop_event = threading.Event()

    def run_other_commands():
        command = ["dumpxml", "other"] if arguments.control else ["define", other_path]
        while not stop_event.wait(0.05):
            destination.run_virsh(*command, check=False)

    environment.cleanup.callback(stop_event.set)
    threading.Thread(target=run_other_commands).start()
    failure_count = 0
    for _ in range(MIGRATION_COUNT):
        options = ["--live", "--persistent", "--undefinesource"]
        result = source.migrate_domain(destination, *options, check=False)
        if result.returncode == 0:
            source, destination = destination, source
        elif "starts or migrates" in result.stderr:
            failure_count += 1
        else:
            raise RuntimeError(result.stderr)
    return failure_count > 0, f"expected {MIGRATION_COUNT} migrations, got {failure_count} failures"


run_scenario(run_test)
