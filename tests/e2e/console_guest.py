"""A Linux guest that runs shell commands, and a verifying load, on one disk. It boots from RAM."""

import re
import shutil
from pathlib import Path

from local_cluster import BUILD_DIRECTORY, run_program, wait_until
from virtual_machine import (
    KERNEL_DIRECTORY,
    MEMORY_BYTES,
    QemuMachine,
    VirtualMachine,
    build_initramfs,
)

GUEST_TIMEOUT_SECONDS = 240


def build_console_initramfs(directory):
    """Appends a second archive, whose files replace those of the first."""
    initramfs = build_initramfs(directory)
    root = directory / "console-initramfs"
    (root / "bin").mkdir(parents=True)
    shutil.copy(Path(__file__).parent / "guest/console_init.sh", root / "init")
    run_program("strip", "-o", root / "bin/load", BUILD_DIRECTORY / "flowdisk-guest-load")
    # BusyBox's blkdiscard cannot write zeroes.
    shutil.copy("/sbin/blkdiscard", root / "bin/linux-blkdiscard")
    libraries = re.findall(r"/\S+", run_program("ldd", "/sbin/blkdiscard").stdout)
    run_program("cp", "--parents", "--dereference", *libraries, root)
    run_program("sh", "-c", f"find . | cpio --create --format newc >>{initramfs}", cwd=root)
    return initramfs


def list_vhost_user_options(socket_path):
    """The device has one queue for each CPU."""
    chardev = f"socket,id=disk0,path={socket_path},reconnect=1"
    return ["-chardev", chardev, "-device", "vhost-user-blk-pci,chardev=disk0"]


class ConsoleGuest(QemuMachine):
    def __init__(self, directory, initramfs, *options, cpu_count=2, accelerator="tcg"):
        directory.mkdir()
        console = f"socket,id=console,path={directory}/console,logfile={directory}/console.log"
        command = ["qemu-system-x86_64", "-machine", "q35,memory-backend=memory"]
        command += ["-object", f"memory-backend-memfd,id=memory,size={MEMORY_BYTES}B,share=on"]
        command += ["-m", f"{MEMORY_BYTES}B,slots=16,maxmem=4G", "-smp", str(cpu_count)]
        command += ["-accel", accelerator, "-nodefaults", "-display", "none", "-no-reboot"]
        command += ["-kernel", next(KERNEL_DIRECTORY.glob("boot/vmlinuz-*")), "-initrd", initramfs]
        command += ["-append", "console=ttyS0 quiet panic=-1 no_timer_check mitigations=off"]
        command += ["-chardev", f"{console},server=on,wait=off", "-serial", "chardev:console"]
        command += ["-qmp", f"unix:{directory}/qmp,server=on,wait=off", *options]
        VirtualMachine.__init__(self, directory, command)
        self.command_count = 0

    def search_console(self, pattern, start_offset=0):
        console = self.read_console()
        assert "I/O error" not in console
        assert self.process.poll() is None, "the guest has ended"
        return re.search(pattern, console[start_offset:], re.DOTALL)

    def wait_for_console(self, pattern, start_offset=0):
        return wait_until(
            lambda: self.search_console(pattern, start_offset), pattern, GUEST_TIMEOUT_SECONDS
        )

    def run_command(self, command):
        """Returns the output. The command must succeed."""
        if self.command_count == 0:
            self.wait_for_console(r"guest: command 0 ended with 0\n")
        start_offset = len(self.read_console())
        self.command_count += 1
        pattern = rf"(.*)guest: command {self.command_count} ended with (\d+)\n"
        with self.connect_socket("console") as connection:
            connection.sendall(command.encode() + b"\n")
            # The guest waits while its output fills the socket.
            output = b""
            while not re.search(rb"guest: command \d+ ended with \d+\r\n", output):
                output += (received := connection.recv(65536))
                assert received, "the guest has ended"
        output, status = self.wait_for_console(pattern, start_offset).groups()
        assert status == "0", f"{command}: {output}"
        return output.strip()

    def start_load(self, depth=32, read_percent=60):
        self.run_command(f"load /dev/vda 4096 {depth} {read_percent} 3600 &")

    def wait_for_progress(self):
        """Waits until the load has verified 2,000 more requests."""
        start_offset = len(self.read_console())

        def has_progressed():
            self.search_console("")
            counts = re.findall(r"guest: (\d+) requests", self.read_console()[start_offset:])
            return counts and int(counts[-1]) >= int(counts[0]) + 2000

        wait_until(has_progressed, "guest progress", GUEST_TIMEOUT_SECONDS)

    def stop_load(self):
        """Waits for every request that is in flight."""
        assert "guest: samples" in self.run_command("touch /stop; wait; rm /stop")
