"""A Linux guest that runs shell commands, and a verifying load, on one disk."""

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
BOOT_IMAGE_BYTES = 32 << 20
# Under TCG, Linux would choose the HPET as its clock, which doubles the cost of a request.
KERNEL_OPTIONS = "console=ttyS0 quiet panic=-1 no_timer_check mitigations=off tsc=reliable"


def build_console_initramfs(directory, **programs):
    """Appends a second archive, whose files replace those of the first. `programs` are paths,
    by their name in the guest."""
    initramfs = build_initramfs(directory)
    root = directory / "console-initramfs"
    (root / "bin").mkdir(parents=True)
    shutil.copy(Path(__file__).parent / "guest/console_init.sh", root / "init")
    run_program("strip", "-o", root / "bin/load", BUILD_DIRECTORY / "flowdisk-guest-load")
    # BusyBox's blkdiscard cannot write zeroes.
    for name, path in {"linux-blkdiscard": "/sbin/blkdiscard", **programs}.items():
        shutil.copy(path, root / "bin" / name)
        libraries = re.findall(r"/\S+", run_program("ldd", path).stdout)
        run_program("cp", "--parents", "--dereference", *libraries, root)
    run_program("sh", "-c", f"find . | cpio --create --format newc >>{initramfs}", cwd=root)
    return initramfs


def build_boot_image(directory, initramfs):
    """Returns a raw image without partitions. TCG would not notice that the agent has replaced a
    master boot record, whose code it has translated, with a partition's boot sector."""
    image = directory / "boot.raw"
    image.write_bytes(bytes(BOOT_IMAGE_BYTES))
    configuration = directory / "syslinux.cfg"
    configuration.write_text(f"DEFAULT linux initrd={initramfs.name} {KERNEL_OPTIONS}\n")
    kernel = shutil.copy(find_kernel(), directory / "linux")
    run_program("mformat", "-i", image, "-T", BOOT_IMAGE_BYTES // 512, "::")
    run_program("mcopy", "-i", image, configuration, kernel, initramfs, "::")
    run_program("syslinux", image)
    return image


def find_kernel():
    return next(KERNEL_DIRECTORY.glob("boot/vmlinuz-*"))


def list_vhost_user_options(socket_path, name="disk0"):
    """The device has one queue for each CPU."""
    chardev = f"socket,id={name},path={socket_path},reconnect=1"
    return ["-chardev", chardev, "-device", f"vhost-user-blk-pci,chardev={name}"]


class ConsoleGuest(QemuMachine):
    def __init__(self, directory, initramfs, *options, cpu_count=2, accelerator="tcg"):
        """Without `initramfs`, the guest boots from its disk."""
        directory.mkdir()
        console = f"socket,id=console,path={directory}/console,logfile={directory}/console.log"
        command = ["qemu-system-x86_64", "-machine", "q35,memory-backend=memory"]
        command += ["-object", f"memory-backend-memfd,id=memory,size={MEMORY_BYTES}B,share=on"]
        command += ["-m", f"{MEMORY_BYTES}B,slots=16,maxmem=4G", "-smp", str(cpu_count)]
        command += ["-accel", accelerator, "-nodefaults", "-display", "none", "-no-reboot"]
        if initramfs:
            command += ["-kernel", find_kernel(), "-initrd", initramfs, "-append", KERNEL_OPTIONS]
        command += ["-chardev", f"{console},server=on,wait=off", "-serial", "chardev:console"]
        command += ["-qmp", f"unix:{directory}/qmp,server=on,wait=off", *options]
        VirtualMachine.__init__(self, directory, command)
        self.is_booted = "-incoming" in options

    def read_checked_console(self):
        console = self.read_console()
        assert "I/O error" not in console
        assert self.process.poll() is None, "the guest has ended"
        return console

    def run_command(self, command):
        """Returns the output. The command must succeed."""
        wait_until(
            lambda: self.is_booted or "guest: ready" in self.read_checked_console(),
            "the guest boots",
            GUEST_TIMEOUT_SECONDS,
        )
        self.is_booted = True
        # QEMU's log file can repeat a character while the socket is full, so it is not used here.
        with self.connect_socket("console") as connection, connection.makefile() as lines:
            connection.sendall(command.encode() + b"\n")
            output = ""
            while not (end := re.search(r"guest: command ended with (\d+)\n", output)):
                output += (line := lines.readline())
                assert line, "the guest has ended"
        assert end[1] == "0" and "I/O error" not in output, f"{command}: {output}"
        return output[: end.start()].strip()

    def start_load(self, depth=32, read_percent=60):
        self.run_command(f"load /dev/vda 4096 {depth} {read_percent} 3600 &")

    def wait_for_progress(self):
        """Waits until the load has verified 2,000 more requests."""
        start_offset = len(self.read_console())

        def has_progressed():
            console = self.read_checked_console()[start_offset:]
            counts = re.findall(r"guest: (\d+) requests", console)
            return counts and int(counts[-1]) >= int(counts[0]) + 2000

        wait_until(has_progressed, "guest progress", GUEST_TIMEOUT_SECONDS)

    def stop_load(self):
        """Waits for every request that is in flight."""
        assert "guest: samples" in self.run_command("touch /stop; wait; rm /stop")
