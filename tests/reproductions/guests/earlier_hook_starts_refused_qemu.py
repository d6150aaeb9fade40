#!/usr/bin/python3
"""After the installation of 88abd4d for a rollback, no domain starts until the agent restarts (U2).

That hook links no PID file, so the agent refuses an unprivileged QEMU. Needs root: the system
libvirtd runs with private mounts and a private network. --control keeps this release's hook.
"""

import os
import shutil
import subprocess
import sys
from pathlib import Path

from guest_harness import SOURCE, Console, kill_process, run_program, run_scenario, wait_until

PRIVATE_DIRECTORIES = ["/run", "/etc/libvirt", "/var/lib", "/var/log", "/var/cache"]
QEMU_CONFIGURATION = """user = "nobody"
group = "root"
stdio_handler = "file"
security_driver = "none"
remember_owner = 0
cgroup_controllers = []
namespaces = []
"""


def start_system_libvirt(environment):
    shutil.copytree(SOURCE / "packaging/libvirt", "/etc/libvirt/hooks/qemu.d")
    shutil.copytree(environment.cluster.directory / "hooks/host-0", "/etc/libvirt/flowdisk")
    Path("/etc/libvirt/qemu.conf").write_text(QEMU_CONFIGURATION)
    Path("/etc/libvirt/libvirtd.conf").write_text('auth_unix_rw = "none"\n')
    # libvirtd resolves its default account before it reads qemu.conf.
    for name, fields in [("passwd", "65533:65533::/:/bin/false"), ("group", "65533:")]:
        text = Path("/etc", name).read_text()
        Path("/run", name).write_text(f"{text}libvirt-qemu:x:{fields}\n")
        run_program("mount", "--bind", f"/run/{name}", f"/etc/{name}")
    [driver] = Path("/usr/lib").glob("*/libvirt/connection-driver/libvirt_driver_qemu.so")
    shutil.copy(driver, "/run")
    os.environ["LIBVIRT_DRIVER_DIR"] = "/run"
    process = subprocess.Popen(["unshare", "--net", "/usr/sbin/libvirtd"])
    environment.cleanup.callback(kill_process, process)
    wait_until(Path("/run/libvirt/libvirt-sock").exists, "libvirtd", 30)


def run_test(environment, arguments):
    for directory in PRIVATE_DIRECTORIES:
        run_program("mount", "-t", "tmpfs", "-o", "mode=755", "none", directory)
    cluster = environment.start_cluster(
        "--set=libvirt_hook=true", "--set=socket_group_access=true", host_count=1
    )
    cluster.run_command("disk", "create", "payments", "--size=64M")
    socket_path = Path(cluster.attach_disk("host-0"))
    for directory in [environment.directory, cluster.directory, socket_path.parents[1]]:
        directory.chmod(0o750)
    if not arguments.control:
        os.environ["PATH"] = f"{SOURCE.resolve()}/build/release-88abd4d:{os.environ['PATH']}"
    start_system_libvirt(environment)
    console = Console()
    console.console_path = "/run/payments.console"
    domain_path = environment.write_domain()
    try:
        run_program("virsh", "-c", "qemu:///system", "create", domain_path, timeout=40)
    except (RuntimeError, subprocess.TimeoutExpired) as error:
        log = (cluster.directory / "logs/host-0.log").read_text()
        assert "refused process" in log, error
        return True, "expected a running domain, got: " + " ".join(str(error).split())[-200:]
    console.wait_for_boot()
    console.run_command("dd if=/dev/vda of=/dev/null bs=4k count=1 iflag=direct")
    return False, "expected a running domain, got it"


if "FLOWDISK_HAS_NAMESPACES" not in os.environ:
    os.environ["FLOWDISK_HAS_NAMESPACES"] = "1"
    command = ["unshare", "--mount-proc", "--pid", "--kill-child", "sh", "-c", '"$@"; exit', "sh"]
    os.execvp("unshare", [*command, sys.executable, *sys.argv])
run_scenario(run_test)
