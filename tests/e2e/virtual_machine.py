"""Builds a bootable guest image, and runs it with the configurations in packaging/examples."""

import json
import re
import shutil
import socket
import struct
import subprocess
import sys
from pathlib import Path

from local_cluster import REPOSITORY, run_program, wait_until

EXAMPLES = REPOSITORY / "packaging/examples"
KERNEL_DIRECTORY = REPOSITORY / "build/guest-kernel"
MIB = 1 << 20
BOOT_OFFSET, DATA_OFFSET, IMAGE_SIZE = 1 * MIB, 32 * MIB, 128 * MIB
# Under TCG, QEMU 7.2 loses guest writes in a migration if the size is a multiple of 256 KiB.
MEMORY_BYTES = 512 * MIB + 8192
KERNEL_ARGUMENTS = "console=ttyS0 quiet panic=-1 no_timer_check"


def build_initramfs(directory):
    root = directory / "initramfs"
    (root / "bin").mkdir(parents=True)
    shutil.copy("/bin/busybox", root / "bin")
    (root / "bin/sh").symlink_to("busybox")
    shutil.copy(Path(__file__).parent / "guest/init.sh", root / "init")
    [modules] = KERNEL_DIRECTORY.glob("lib/modules/*")
    module_directory = root / modules.relative_to(KERNEL_DIRECTORY)
    module_directory.mkdir(parents=True)
    for pattern in ("virtio*.ko", "button.ko", "evdev.ko"):
        for module in modules.rglob(pattern):
            shutil.copy(module, module_directory)
    run_program("sh", "-c", "find . | cpio --create --format newc >../initrd", cwd=root)
    return directory / "initrd"


def build_guest_image(directory):
    """Returns a raw image with a SYSLINUX boot partition and an empty data partition.

    Over vhost-user, boot the files DIRECTORY/linux and DIRECTORY/initrd instead: TCG does not
    notice that another process has replaced translated code, so the MBR's successor hangs."""
    assert KERNEL_DIRECTORY.exists(), f"run tests/e2e/guest/download-kernel.sh {KERNEL_DIRECTORY}"
    partitions = [(0x80, 0x0E, BOOT_OFFSET, DATA_OFFSET), (0, 0x83, DATA_OFFSET, IMAGE_SIZE)]
    boot_record = Path("/usr/lib/SYSLINUX/mbr.bin").read_bytes().ljust(446, b"\0")
    for flags, kind, start, end in partitions:
        boot_record += struct.pack("<B3xB3xII", flags, kind, start // 512, (end - start) // 512)
    image = directory / "guest.raw"
    with image.open("wb") as file:
        file.write(boot_record.ljust(510, b"\0") + b"\x55\xaa")
        file.truncate(IMAGE_SIZE)
    configuration = directory / "syslinux.cfg"
    configuration.write_text(f"DEFAULT linux initrd=initrd {KERNEL_ARGUMENTS}\n")
    kernel = shutil.copy(next(KERNEL_DIRECTORY.glob("boot/vmlinuz-*")), directory / "linux")
    volume = f"{image}@@{BOOT_OFFSET}"
    run_program("mformat", "-i", volume, "-T", (DATA_OFFSET - BOOT_OFFSET) // 512, "::")
    run_program("mcopy", "-i", volume, configuration, kernel, build_initramfs(directory), "::")
    run_program("syslinux", "--offset", BOOT_OFFSET, image)
    return image


class GuestConsole:
    """The file DIRECTORY/console.log, to which the guest writes."""

    def __init__(self, directory):
        self.directory = directory
        (directory / "console.log").touch()

    def read_console(self):
        return (self.directory / "console.log").read_text(errors="replace")

    def count_verified_rounds(self):
        console = self.read_console()
        assert not re.search("I/O error|EXT4-fs error|exit status", console)
        return console.count(" verified")

    def wait_for_progress(self):
        """Waits until the guest has rewritten and verified every file."""
        expected_count = self.count_verified_rounds() + 9
        wait_until(lambda: self.count_verified_rounds() >= expected_count, "guest progress", 240)


class VirtualMachine(GuestConsole):
    """A process that runs the guest."""

    def __init__(self, directory, command):
        super().__init__(directory)
        self.process = subprocess.Popen(command, stdin=subprocess.DEVNULL)

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.process.terminate()
        self.process.wait()
        print(self.read_console()[-2000:], file=sys.stderr)

    def count_verified_rounds(self):
        assert self.process.poll() is None, "the guest has ended"
        return super().count_verified_rounds()


class QemuMachine(VirtualMachine):
    def __init__(self, directory, socket_path, *options):
        directory.mkdir()
        console = f"socket,id=console,path={directory}/console,logfile={directory}/console.log"
        command = ["env", f"MEMORY={MEMORY_BYTES}B", EXAMPLES / "run-vm.sh", socket_path]
        command += ["-accel", "tcg", "-no-reboot", *options]
        command += ["-chardev", f"{console},server=on,wait=off", "-serial", "chardev:console"]
        super().__init__(directory, command + ["-qmp", f"unix:{directory}/qmp,server=on,wait=off"])

    def connect_socket(self, name):
        connection = socket.socket(socket.AF_UNIX)
        wait_until(lambda: connection.connect_ex(str(self.directory / name)) == 0, f"socket {name}")
        return connection

    def execute_qmp(self, command, arguments=None):
        with self.connect_socket("qmp") as connection, connection.makefile() as lines:
            for name, values in [("qmp_capabilities", {}), (command, arguments or {})]:
                connection.sendall(json.dumps({"execute": name, "arguments": values}).encode())
                reply = {}
                while "return" not in reply:
                    reply = json.loads(lines.readline())
                    assert "error" not in reply, reply
            return reply["return"]

    def shut_down(self):
        """Makes the guest unmount its file system and power off."""
        with self.connect_socket("console") as connection:
            connection.sendall(b"\n")
            while connection.recv(4096):
                pass
        assert self.process.wait() == 0
        assert "guest: exit status 0" in self.read_console()
