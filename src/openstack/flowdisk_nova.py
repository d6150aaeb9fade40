"""Nova's libvirt driver with flowdisk volumes. See docs/openstack.md.

Nova loads it as `nova.virt.flowdisk_nova`, because its table of volume drivers has no plug-ins.
"""

from pathlib import Path
from typing import Any

import nova.conf
from lxml import etree
from nova import exception
from nova.virt.libvirt import config, driver
from nova.virt.libvirt.volume import volume
from oslo_config import cfg

Json = dict[str, Any]

VOLUME_TYPE = "flowdisk"
QUEUE_SIZE = 256
CONF = nova.conf.CONF
CONF.register_opts(
    [
        cfg.StrOpt(
            "link_directory",
            default="$state_path/flowdisk",
            help="For the links to the disks' sockets. It must be the same on every host.",
        ),
        cfg.StrOpt(
            "access_directory",
            default="/etc/flowdisk/$host/access",
            help="The directory in which the host agent finds the grants for its disks.",
        ),
    ],
    group="flowdisk",
)


def get_socket_link(connection_info: Json, instance: Any) -> Path:
    """Nova keeps this path in a live migration. No other instance shares it, so a fenced QEMU
    cannot reconnect to a later attachment."""
    disk_name = connection_info["data"]["name"]
    return Path(CONF.flowdisk.link_directory, f"{instance.name}.{disk_name}")


def get_grant_link(connection_info: Json) -> Path:
    return Path(CONF.flowdisk.access_directory, connection_info["data"]["name"])


def get_pid_file(instance: Any) -> Path:
    return Path(f"/run/libvirt/qemu/{instance.name}.pid")


def replace_link(link: Path, target: Path) -> None:
    link.parent.mkdir(exist_ok=True)
    link.unlink(missing_ok=True)
    link.symlink_to(target)


class VhostUserDisk(config.LibvirtConfigGuestDisk):  # type: ignore[misc]
    def format_dom(self) -> Any:
        disk = super().format_dom()
        disk.find("driver").set("queue_size", str(QUEUE_SIZE))
        source = etree.SubElement(disk, "source", type="unix", path=self.source_path)
        etree.SubElement(source, "reconnect", enabled="yes", timeout="1")
        return disk


class VolumeDriver(volume.LibvirtBaseVolumeDriver):  # type: ignore[misc]
    def __init__(self, host: Any) -> None:
        super().__init__(host, is_block_dev=False)

    def connect_volume(self, connection_info: Json, instance: Any) -> None:
        data = connection_info["data"]
        if data.get("access_mode") == "ro":
            raise exception.InvalidVolumeAccessMode(access_mode="ro")
        link = get_socket_link(connection_info, instance)
        replace_link(link, Path(data["socket_path"]))
        replace_link(get_grant_link(connection_info), get_pid_file(instance))
        data["link_path"] = str(link)

    def disconnect_volume(self, connection_info: Json, instance: Any, force: bool = False) -> None:
        get_socket_link(connection_info, instance).unlink(missing_ok=True)
        grant = get_grant_link(connection_info)
        # The volume may belong to another instance of this host by now.
        if grant.is_symlink() and grant.readlink() == get_pid_file(instance):
            grant.unlink()

    def get_config(self, connection_info: Json, disk_info: Json) -> VhostUserDisk:
        """libvirt refuses a serial number and a cache mode for this type. The agent has both."""
        disk = VhostUserDisk()
        disk.source_type = "vhostuser"
        disk.source_device = disk_info["type"]
        disk.source_path = connection_info["data"]["link_path"]
        disk.driver_name = "qemu"
        disk.driver_format = "raw"
        disk.target_dev = disk_info["dev"]
        disk.target_bus = disk_info["bus"]
        return disk


driver.VOLUME_DRIVERS[VOLUME_TYPE] = f"{__name__}.VolumeDriver"


class LibvirtDriver(driver.LibvirtDriver):  # type: ignore[misc]
    def extend_volume(
        self, context: Any, connection_info: Json, instance: Any, requested_size: int
    ) -> None:
        """The agent has already told the guest of a flowdisk volume."""
        if connection_info["driver_volume_type"] != VOLUME_TYPE:
            super().extend_volume(context, connection_info, instance, requested_size)
