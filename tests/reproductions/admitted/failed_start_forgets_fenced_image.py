#!/usr/bin/python3
"""A failed start ends the fence of a host that saved its fenced VM without a manager (D10, C15).

The disk is attached to host-1 by force. The fenced VM is saved on host-0 while no manager answers,
so the catalog records no fenced image. The start of a domain with the same disk and another UUID
then fails on host-0, and its "release" hook removes that host from the fenced hosts. After the
successor has ended, host-1 restores the fenced image on the successor's data.

--control keeps the manager running during the save.
"""

from guest_harness import run_scenario


def write_label(host, label):
    host.run_command(f"echo {label} | dd of=/dev/vda bs=512 conv=sync oflag=direct", 30)


def run_test(environment, arguments):
    fenced_host, successor_host = environment.start_libvirt_hosts(2)
    cluster = environment.cluster
    cluster.run_command("disk", "create", "payments", "--size=64M")
    domain, fenced_image = environment.write_domain(), environment.directory / "fenced.image"
    fenced_host.run_virsh("create", domain)
    fenced_host.wait_for_boot()
    write_label(fenced_host, "fenced")
    cluster.attach_disk("host-1", "--force")
    successor_host.run_virsh("create", domain)
    successor_host.wait_for_boot()
    write_label(successor_host, "successor")
    if not arguments.control:
        cluster.control_nodes("stop", "manager-0")
    fenced_host.run_virsh("save", "payments", fenced_image)
    if not arguments.control:
        cluster.control_nodes("start", "manager-0")
    cluster.run_command("wait", "--timeout=60")

    # Each call generates a UUID, as libvirt does for a definition without one.
    result = fenced_host.run_virsh("create", environment.write_domain(), check=False)
    if result.returncode == 0:
        raise RuntimeError("the start on the fenced host was not refused")
    print(cluster.run_command("disk", "show", "payments").stdout)
    successor_host.run_virsh("destroy", "payments")
    result = successor_host.run_virsh("restore", fenced_image, check=False)
    if result.returncode != 0:
        message = result.stderr.rpartition("flowdisk: ")[2].strip()
        return False, f"expected a refusal of the fenced image, got: {message}"
    read_command = "dd if=/dev/vda bs=512 count=1 iflag=direct 2>/dev/null | head -1"
    label = successor_host.run_command(read_command, 30)
    write_label(successor_host, "fenced-again")
    return True, (
        f"expected a refusal of the fenced image, got a VM that read '{label}' and replaced it with"
        f" '{successor_host.run_command(read_command, 30)}'"
    )


run_scenario(run_test)
