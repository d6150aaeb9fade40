#!/usr/bin/python3
"""The libvirt hook lets a second guest start on a disk that a running guest uses (C14, B2).

--variant var_run: the second domain, on the same host, names the link as
/var/run/flowdisk-libvirt/...
--variant plain_qemu: the first guest was started with run-vm.sh on the same host.
--variant offline_xml: after 'virsh migrate --offline --persistent' of the running domain, host-1
starts
it as a transient domain (dumpxml, undefine, create). The unused migration token still matches.
--control starts the unchanged domain instead, which is refused.
"""

from guest_harness import log_message, run_scenario

BLOCKS = "/dev/vda 0 4096 16 8192 16"


def run_test(environment, arguments):
    first_host, second_host = environment.start_libvirt_hosts(2)
    cluster = environment.cluster
    cluster.run_command("disk", "create", "payments", "--size=64M")
    if arguments.variant == "plain_qemu" and not arguments.control:
        first = environment.start_guest(cluster.attach_disk("host-0"))
    else:
        first_host.run_virsh("define", environment.write_domain())
        first_host.run_virsh("start", "payments")
        (first := first_host).wait_for_boot()
    first.run_command(f"guest_io write {BLOCKS} 1")
    domain = environment.write_domain("copy")
    host, name = first_host, "copy"
    if arguments.variant == "offline_xml":
        host, name = second_host, "payments"
        if not arguments.control:
            first_host.migrate_domain(second_host, "--offline", "--persistent")
        domain.write_text(
            (first_host if arguments.control else host)
            .run_virsh("dumpxml", "--inactive", name)
            .stdout
        )
        host.run_virsh("undefine", name, check=False)
    elif arguments.variant == "var_run" and not arguments.control:
        domain.write_text(
            domain.read_text().replace("/run/flowdisk-libvirt", "/var/run/flowdisk-libvirt")
        )
    result = host.run_virsh("create", domain, check=False)
    if result.returncode != 0:
        return False, "expected a refusal, got: " + " ".join(result.stderr.split())[-160:]
    second = host.get_console(name)
    second.wait_for_boot()
    log_message("second guest writes: " + second.run_command(f"guest_io write {BLOCKS} 2"))
    read = first.run_command(f"dmesg -n 1; guest_io check {BLOCKS} 1 | tail -1")
    write = first.run_command(f"guest_io write {BLOCKS} 3 | tail -1")
    return (
        True,
        f"expected a refusal, got two guests; the first one's reads: {read}; its writes: {write}",
    )


run_scenario(run_test, ["offline_xml", "var_run", "plain_qemu"])
