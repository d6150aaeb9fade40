#!/usr/bin/python3
"""After a rollback to 88abd4d, the next upgrade locks a VM out of its disk (U1, U2, C6).

With `socket_group_access`, a domain starts under the current hook. After the rollback it stops, is
renamed and starts again. The script calls the hook and writes the PID file as libvirt does, with
a private /run. Needs root. --control keeps the domain's name.
"""

from pathlib import Path

from guest_harness import SOURCE, run_program, run_scenario
from unprivileged_qemu import enter_namespaces, install_unprivileged_qemu, start_group_cluster

PREVIOUS_PROGRAM = SOURCE / "build/release-88abd4d/flowdisk"
STATUS_DIRECTORY = Path("/run/libvirt/qemu")
SOCKET_LINK = Path("/run/flowdisk-libvirt/payments.sock")
WRITE_COMMAND = "guest_io write /dev/vda 0 4096 1 0 1 1"


def run_test(environment, arguments):
    STATUS_DIRECTORY.mkdir(parents=True)
    install_unprivileged_qemu(environment)
    start_group_cluster(environment)
    cluster = environment.cluster
    domain = environment.write_domain().read_text()

    def run_hook(program, operation):
        configuration = cluster.directory / "hooks/host-0/client.toml"
        run_program(program, "libvirt-hook", operation, "--config", configuration, input=domain)

    run_hook("flowdisk", "prepare")
    cluster.control_nodes("stop", "host-0")
    run_program(PREVIOUS_PROGRAM, "cluster", "start", "host-0", "--dir", cluster.directory)
    cluster.attach_disk("host-0")
    run_hook(PREVIOUS_PROGRAM, "release")

    name = "payments" if arguments.control else "billing"
    domain = domain.replace("<name>payments<", f"<name>{name}<")
    cluster.attach_disk("host-0")
    run_hook(PREVIOUS_PROGRAM, "prepare")
    guest = environment.start_guest(SOCKET_LINK.readlink())
    (STATUS_DIRECTORY / f"{name}.pid").write_text(str(guest.process.pid))
    guest.run_command(WRITE_COMMAND)

    cluster.restart_node("host-0", "stop")
    try:
        output = guest.run_command(WRITE_COMMAND, 30)
    except TimeoutError:
        output = "no completion in 30 s"
    log = (cluster.directory / "logs/host-0.log").read_text()
    print([line for line in log.splitlines() if "refused process" in line][:1])
    return "errors=0" not in output, f"expected the guest's write to complete, got {output}"


enter_namespaces()
run_scenario(run_test)
