"""Nova's compute driver on a real libvirtd. The instance and Nova's other services are mocks.

Usage: nova_service.py LIBVIRT_URI ACCESS_DIRECTORY INSTANCE_NAME INSTANCE_ID
"""

import sys
from unittest import mock

import nova.monkey_patch  # noqa: F401
import nova.virt
from nova import context, objects
from service_process import DRIVER_DIRECTORY, serve_calls

objects.register_all()

from nova.conf import CONF  # noqa: E402
from nova.virt import driver, fake  # noqa: E402

CONFIGURATION = """
[DEFAULT]
compute_driver = flowdisk_nova.LibvirtDriver
state_path = /run
my_ip = 127.0.0.1
[libvirt]
connection_uri = {uri}
virt_type = qemu
[oslo_concurrency]
lock_path = /run
[flowdisk]
access_directory = {access_directory}
"""


class NovaService:
    def __init__(self, uri, access_directory, instance_name, instance_id):
        nova.virt.__path__.append(str(DRIVER_DIRECTORY))
        with open("/run/nova.conf", "w") as file:
            file.write(CONFIGURATION.format(**locals()))
        CONF([], project="nova", default_config_files=[file.name])
        with mock.patch("nova.volume.cinder.API"), mock.patch("nova.image.glance.API"):
            with mock.patch("nova.network.neutron.API"):
                self.driver = driver.load_compute_driver(fake.FakeVirtAPI())
        self.driver._host._conn_event_handler = None
        self.driver._host.initialize()
        self.driver._build_device_metadata = mock.Mock()
        self.context = context.get_admin_context()
        self.instance = mock.MagicMock(uuid=instance_id, image_meta=objects.ImageMeta.from_dict({}))
        self.instance.name = instance_name

    def attach_volume(self, connection, device):
        options = {"disk_bus": "virtio", "device_type": "disk", "encryption": {}}
        self.driver.attach_volume(self.context, connection, self.instance, device, **options)

    def detach_volume(self, connection, device):
        self.driver.detach_volume(self.context, connection, self.instance, device, encryption={})

    def extend_volume(self, connection, size):
        self.driver.extend_volume(self.context, connection, self.instance, size)

    def connect_volume(self, connection):
        """The destination of a live migration does that for each volume."""
        self.driver._connect_volume(self.context, connection, self.instance, encryption={})


if __name__ == "__main__":
    serve_calls(NovaService(*sys.argv[1:]))
