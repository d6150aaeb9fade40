"""A libvirt daemon with the packaged hook, in namespaces that stand for one hypervisor."""

import contextlib
import shutil
import subprocess
import uuid
from pathlib import Path

from local_cluster import BUILD_DIRECTORY, REPOSITORY, run_program, wait_until
from virtual_machine import EXAMPLES, KERNEL_ARGUMENTS, MEMORY_BYTES, MIB

# As root, libvirtd needs the accounts and services of libvirt-daemon-system. The shell stays the
# namespace's init process, which reaps QEMU.
START_SCRIPT = """
mount --bind "$PWD/etc" /etc/libvirt
mount --bind "$PWD/run" /run
export HOME="$PWD" XDG_CONFIG_HOME=/etc XDG_RUNTIME_DIR=/run PATH="$1:$PATH:/usr/sbin"
unshare --map-user=nobody --map-group=nogroup libvirtd
exit
"""
# libvirt rounds the memory to whole MiB, which MEMORY_BYTES must not be.
EMULATOR_SCRIPT = f"""#!/bin/bash
set -- "${{@//:{512 * MIB}/:{MEMORY_BYTES}}}"
exec qemu-system-x86_64 "$@" -m {MEMORY_BYTES}B
"""


def write_domain(directory, name="payments"):
    """Returns the path of the example domain, adapted to TCG, with its console in a file.

    It boots the kernel of `build_guest_image`, if that was called for the directory."""
    emulator = directory / "qemu"
    if not emulator.exists():
        emulator.write_text(EMULATOR_SCRIPT)
        emulator.chmod(0o755)
    serial = f'<serial type="file"><source path="{directory}/console.log" append="on"/></serial>'
    domain = (EXAMPLES / "libvirt-domain.xml").read_text()
    for old, new in [
        ('type="kvm"', 'type="qemu"'),
        ("<name>payments</name>", f"<name>{name}</name><uuid>{uuid.uuid4()}</uuid>"),
        ('<serial type="pty"/>', f"{serial}<emulator>{emulator}</emulator>"),
    ]:
        assert old in domain
        domain = domain.replace(old, new)
    if (directory / "linux").exists():
        kernel = f"<kernel>{directory}/linux</kernel><initrd>{directory}/initrd</initrd>"
        domain = domain.replace("</os>", f"{kernel}<cmdline>{KERNEL_ARGUMENTS}</cmdline></os>")
    (directory / f"{name}.xml").write_text(domain)
    return directory / f"{name}.xml"


class LibvirtHost:
    def __init__(self, directory, cluster, name):
        self.directory = directory / name
        self.name = name
        configuration = self.directory / "etc"
        shutil.copytree(REPOSITORY / "packaging/libvirt", configuration / "hooks/qemu.d")
        shutil.copytree(cluster.directory / "hooks" / name, configuration / "flowdisk")
        (configuration / "qemu.conf").write_text('stdio_handler = "file"\n')
        (configuration / "libvirtd.conf").write_text(f'host_uuid = "{uuid.uuid4()}"\n')
        (self.directory / "run").mkdir()
        socket_path = self.directory / "run/libvirt/libvirt-sock"
        self.uri = f"qemu+unix:///session?socket={socket_path}"
        command = ["unshare", "--map-root-user", "--mount-proc", "--pid", "--kill-child"]
        command += ["sh", "-ec", START_SCRIPT, "sh", BUILD_DIRECTORY]
        self.process = subprocess.Popen(command, cwd=self.directory, stdin=subprocess.DEVNULL)
        wait_until(lambda: socket_path.exists() or self.process.poll() is not None, "libvirtd")

    def __enter__(self):
        return self

    def __exit__(self, *_):
        """Ends the namespace, and with it every QEMU."""
        self.process.kill()
        self.process.wait()

    def run_virsh(self, *arguments, check=True):
        return run_program("virsh", "--connect", self.uri, *arguments, check=check)

    def migrate(self, destination, *options, check=True):
        channel = f"--migrateuri=unix://{destination.directory}/migration-{uuid.uuid4().hex[:8]}"
        return self.run_virsh(
            "migrate", "payments", destination.uri, channel, *options, check=check
        )

    def plug_disk(self, disk):
        """Runs the manual's command in the daemon's namespaces."""
        command = ["nsenter", f"--target={self.process.pid}", "--user", "--mount"]
        command += [f"--pid=/proc/{self.process.pid}/ns/pid_for_children", "--preserve-credentials"]
        command += [BUILD_DIRECTORY / "flowdisk", "libvirt-hook", "plug", f"--disk={disk}"]
        command += ["--config=/etc/libvirt/flowdisk/client.toml"]
        return run_program(
            *command, check=False, input=self.run_virsh("dumpxml", "payments").stdout
        )

    def get_state(self):
        return self.run_virsh("domstate", "payments").stdout.strip()

    def count_watchers(self):
        """Returns the number of the hook's background processes in the daemon's PID namespace."""
        count = 0
        for path in Path(f"/proc/{self.process.pid}/root/proc").glob("[0-9]*"):
            with contextlib.suppress(OSError):
                count += (path / "comm").read_text() == "flowdisk-watch\n"
        return count

    def get_link_path(self):
        return self.directory / "run/flowdisk-libvirt/payments.sock"
