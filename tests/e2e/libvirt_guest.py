"""A `ConsoleGuest` as a libvirt domain that starts without a disk."""

from xml.etree import ElementTree

from console_guest import KERNEL_OPTIONS, ConsoleGuest, build_console_initramfs, find_kernel
from libvirt_host import write_domain
from virtual_machine import GuestConsole


class LibvirtGuest(ConsoleGuest):
    """It ends with its `LibvirtHost`."""

    def __init__(self, directory, host):
        GuestConsole.__init__(self, directory)
        self.host = host
        self.process = host.process
        self.is_booted = False
        path = write_domain(directory)
        domain = ElementTree.parse(path)
        self.name, self.uuid = domain.findtext("name"), domain.findtext("uuid")
        # Unlike q35, this machine has free slots for hot-plugging.
        domain.find("os/type").set("machine", "pc")
        initramfs = build_console_initramfs(directory)
        for tag, text in dict(
            kernel=find_kernel(), initrd=initramfs, cmdline=KERNEL_OPTIONS
        ).items():
            ElementTree.SubElement(domain.find("os"), tag).text = str(text)
        devices = domain.find("devices")
        self.disk_xml = ElementTree.tostring(devices.find("disk"), encoding="unicode")
        devices.remove(devices.find("disk"))
        devices.remove(devices.find("serial"))
        serial = ElementTree.SubElement(devices, "serial", type="unix")
        ElementTree.SubElement(serial, "source", mode="bind", path="/run/console")
        ElementTree.SubElement(serial, "log", file=f"{directory}/console.log", append="on")
        domain.write(path)
        host.run_virsh("define", path)
        host.run_virsh("start", self.name)

    def connect_socket(self, name):
        return super().connect_socket(self.host.directory / "run" / name)

    def migrate_domain(self, destination):
        self.host.migrate(destination, "--live", "--persistent")
        self.host = destination

    def wait_for_device(self, name):
        """Returns its serial number."""
        return self.run_command(
            f"until [ -b /dev/{name} ]; do sleep 0.1; done; cat /sys/block/{name}/serial; echo"
        )

    def write_text(self, name, text):
        self.run_command(f"echo {text} | dd of=/dev/{name} bs=4096 conv=sync,fsync status=none")

    def read_text(self, name):
        return self.run_command(f"dd if=/dev/{name} count=1 iflag=direct status=none | head -n 1")
