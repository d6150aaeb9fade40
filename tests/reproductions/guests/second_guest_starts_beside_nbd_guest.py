#!/usr/bin/python3
"""The libvirt hook starts a domain on the disk of an NBD guest that has only read (C14, C26).

The first guest runs with run-vm.sh on the NBD socket. The domain's first write revokes its write
access, and replaces the data that it has read.
--control lets the first guest write before the domain starts.
"""

from guest_harness import log_message, run_scenario

BLOCKS = "/dev/vda 0 4096 16 8192 16"


def run_test(environment, arguments):
    [host] = environment.start_libvirt_hosts(1)
    cluster = environment.cluster
    cluster.run_command("disk", "create", "payments", "--size=64M")
    uri = cluster.attach_disk("host-0", protocol="nbd")
    first = environment.start_guest(uri.partition("socket=")[2])
    first.run_command("dd if=/dev/vda of=/dev/null bs=64k count=16")
    if arguments.control:
        first.run_command(f"guest_io write {BLOCKS} 1")
    result = host.run_virsh("create", environment.write_domain(), check=False)
    if result.returncode != 0:
        return False, "expected a refusal, got: " + " ".join(result.stderr.split())[-160:]
    host.wait_for_boot()
    log_message("second guest writes: " + host.run_command(f"guest_io write {BLOCKS} 2"))
    try:
        first.run_command(f"guest_io write {BLOCKS} 3", 5, check=False)
    except TimeoutError:
        log_message("the first guest's write has no reply")
    status = first.execute_qmp("query-status")["status"]
    return True, f"expected a refusal, got two guests; the first has the status {status!r}"


run_scenario(run_test)
