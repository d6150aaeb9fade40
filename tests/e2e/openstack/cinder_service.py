"""Cinder's volume manager on SQLite. Each method does what Cinder's API service would.

Usage: cinder_service.py DIRECTORY CLIENT_CONFIG LOCAL_HOST
"""

import shutil
import subprocess
import sys
import uuid
from pathlib import Path
from unittest import mock

from cinder import objects

objects.register_all()

from cinder import context, coordination, db, rpc  # noqa: E402
from cinder.common import config  # noqa: E402
from cinder.db import migration  # noqa: E402
from cinder.volume import manager, qos_specs, volume_types  # noqa: E402
from service_process import serve_calls  # noqa: E402

SERVICE_HOST = "control@flowdisk"
POOL_HOST = f"{SERVICE_HOST}#flowdisk"
CONFIGURATION = """
[DEFAULT]
transport_url = fake:/
state_path = {directory}
image_conversion_dir = {directory}
enabled_backends = flowdisk
auth_strategy = noauth
[database]
connection = sqlite:///{directory}/cinder.db
sqlite_synchronous = false
[oslo_concurrency]
lock_path = {directory}
[flowdisk]
volume_driver = flowdisk_cinder.FlowdiskDriver
flowdisk_client_config = {client_config}
flowdisk_local_host = {local_host}
"""


class FileImageService:
    """Stands for Glance, with one raw image in the file `path`."""

    def __init__(self, path):
        self.path = path
        self.temp_images = None

    def show(self, context, image_id):
        return {"id": image_id, "disk_format": "raw", "container_format": "bare"}

    def download(self, context, image_id, data):
        with open(self.path, "rb") as file:
            shutil.copyfileobj(file, data)

    def update(self, context, image_id, image_meta, data, **options):
        subprocess.run(["cp", "--sparse=always", data.name, self.path], check=True)


class CinderService:
    def __init__(self, directory, client_config, local_host):
        path = Path(directory, "cinder.conf")
        path.write_text(CONFIGURATION.format(**locals()))
        config.CONF(["--config-file", str(path)], project="cinder")
        rpc.init(config.CONF)
        migration.db_sync()
        coordination.COORDINATOR.start()
        self.context = context.get_admin_context()
        self.context.project_id = self.context.user_id = str(uuid.uuid4())
        self.owner = {"project_id": self.context.project_id, "user_id": self.context.user_id}
        service = objects.Service(self.context, host=SERVICE_HOST, binary="cinder-volume")
        service.create()
        self.manager = manager.VolumeManager(service_name="flowdisk", host=SERVICE_HOST)
        self.manager.init_host(service_id=service.id)
        assert self.manager.is_working()

    def get_volume(self, volume_id, **changes):
        db.volume_update(self.context, volume_id, changes)
        return objects.Volume.get_by_id(self.context, volume_id)

    def get_statistics(self):
        return self.manager.driver.get_volume_stats(refresh=True)

    def create_type(self, specs=None, extra_specs=None):
        """Returns the IDs of the volume type and of its QoS specification."""
        name = uuid.uuid4().hex
        type_id = volume_types.create(self.context, name, extra_specs)["id"]
        if specs is None:
            return type_id, None
        qos = qos_specs.create(self.context, name, {"consumer": "back-end", **specs})
        qos_specs.associate_qos_with_type(self.context, qos.id, type_id)
        return type_id, qos.id

    def update_qos(self, qos_id, specs):
        qos_specs.update(self.context, qos_id, specs)

    def delete_qos(self, qos_id):
        qos_specs.delete(self.context, qos_id, force=True)

    def create_volume(self, type_id, size=1, **origin):
        volume = objects.Volume(
            self.context,
            size=size,
            host=POOL_HOST,
            status="creating",
            attach_status="detached",
            availability_zone="nova",
            volume_type_id=type_id,
            **origin,
            **self.owner,
        )
        volume.create()
        self.manager.create_volume(self.context, volume, allow_reschedule=False)
        assert self.get_volume(volume.id).status == "available"
        return volume.id

    def delete_volume(self, volume_id):
        self.manager.delete_volume(self.context, self.get_volume(volume_id, status="deleting"))

    def extend_volume(self, volume_id, size):
        """Cinder would also send Nova an event for an attached volume."""
        volume = self.get_volume(volume_id, status="extending")
        with mock.patch("cinder.compute.API"):
            self.manager.extend_volume(self.context, volume, size, [])
        assert self.get_volume(volume_id).size == size

    def retype_volume(self, volume_id, type_id):
        volume = self.get_volume(volume_id, status="retyping", previous_status="available")
        self.manager.retype(self.context, volume, type_id, {"host": POOL_HOST})

    def create_snapshot(self, volume_id):
        volume = self.get_volume(volume_id)
        snapshot = objects.Snapshot(
            self.context,
            volume_id=volume_id,
            volume_size=volume.size,
            volume_type_id=volume.volume_type_id,
            status="creating",
            **self.owner,
        )
        snapshot.create()
        return self.manager.create_snapshot(self.context, snapshot)

    def delete_snapshot(self, snapshot_id):
        snapshot = objects.Snapshot.get_by_id(self.context, snapshot_id)
        self.manager.delete_snapshot(self.context, snapshot)

    def revert_volume(self, volume_id, snapshot_id):
        db.snapshot_update(self.context, snapshot_id, {"status": "restoring"})
        snapshot = objects.Snapshot.get_by_id(self.context, snapshot_id)
        volume = self.get_volume(volume_id, status="reverting")
        self.manager.revert_to_snapshot(self.context, volume, snapshot)

    def attach_volume(self, volume_id, host, instance_id):
        """Returns the connection information in the form that Nova gives its drivers."""
        attachment = objects.VolumeAttachment(
            self.context,
            volume_id=volume_id,
            attach_status="reserved",
            instance_uuid=instance_id,
            attach_mode="rw",
        )
        attachment.create()
        data = self.manager.attachment_update(
            self.context, self.get_volume(volume_id), {"host": host}, attachment.id
        )
        return {"driver_volume_type": data["driver_volume_type"], "data": data, "serial": volume_id}

    def detach_volume(self, connection, repeat_count=1):
        attachment_id = connection["data"]["attachment_id"]
        for _ in range(repeat_count):
            volume = self.get_volume(connection["serial"])
            self.manager.attachment_delete(self.context, attachment_id, volume)
        db.volume_detached(self.context, volume.id, attachment_id)

    def copy_image_to_volume(self, volume_id, path):
        arguments = self.get_volume(volume_id), FileImageService(path), str(uuid.uuid4())
        self.manager.driver.copy_image_to_volume(self.context, *arguments)

    def copy_volume_to_image(self, volume_id, path):
        service = FileImageService(path)
        arguments = self.get_volume(volume_id), service, service.show(None, str(uuid.uuid4()))
        self.manager.driver.copy_volume_to_image(self.context, *arguments)


if __name__ == "__main__":
    serve_calls(CinderService(*sys.argv[1:]))
