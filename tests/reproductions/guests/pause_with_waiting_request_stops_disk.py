#!/usr/bin/python3
"""After a pause of a vhost-user VM, one request that waits for a server stops all its I/O (B3).

write: one of two servers is down, so a write waits, while the other server answers reads.
read: two of four servers are down, so a read waits, while most sectors still have a copy.
--control does not pause the VM.
"""

from guest_harness import KIB, run_scenario

STRIPE_BYTES, STRIPE_COUNT = 64 * KIB, 32


def run_test(environment, arguments):
    is_write = arguments.variant == "write"
    cluster = environment.start_cluster(server_count=2 if is_write else 4, host_count=1)
    cluster.run_command("disk", "create", "payments", "--size=64M")
    guest = environment.start_guest(cluster.attach_disk("host-0"))
    guest.run_command(f"guest_io write /dev/vda 0 4096 {STRIPE_COUNT} {STRIPE_BYTES} 8 1")

    def count_completed_reads(name, seconds):
        guest.run_command(
            f"touch /{name}; for index in $(seq 0 {STRIPE_COUNT - 1}); do (guest_io check /dev/vda "
            f"$((index * {STRIPE_BYTES})) 4096 1 0 1 1 >>/{name} &); done; sleep {seconds}"
        )
        return guest.run_command(f"cat /{name}").count("completions=1 errors=0")

    cluster.control_nodes("kill", *(["server-1"] if is_write else ["server-1", "server-2"]))
    if is_write:
        guest.run_command("guest_io write /dev/vda 33554432 4096 1 0 1 1 >/dev/null &")
    expected_count = count_completed_reads("before", 5)
    assert expected_count > 0 and (expected_count == STRIPE_COUNT) == is_write, expected_count
    if not arguments.control:
        guest.execute_qmp("stop")
        guest.execute_qmp("cont")
    count = count_completed_reads("after", 15)
    return count < expected_count, f"expected {expected_count} reads within 15 s, got {count}"


run_scenario(run_test, variants=("write", "read"))
