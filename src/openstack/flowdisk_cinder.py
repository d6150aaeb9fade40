"""The Cinder volume driver. See docs/openstack.md."""

import contextlib
import time
import tomllib
from collections.abc import Iterator
from http import HTTPStatus
from pathlib import Path
from typing import Any

import requests  # type: ignore[import]
from cinder import context as cinder_context
from cinder import exception
from cinder.image import image_utils
from cinder.volume import configuration, driver, qos_specs, volume_types, volume_utils
from oslo_config import cfg
from oslo_log import log

Json = dict[str, Any]

LOG = log.getLogger(__name__)
GIB = 1 << 30
COPY_COUNT = 2
# QEMU cuts the serial number of a virtio disk, which Nova sets to the volume's ID, to this length.
SERIAL_LENGTH = 20
POLICY_PREFIX = "cinder-"
# The field of a policy for each key of a QoS specification.
RATE_FIELDS = {
    "minIOPS": "reservation",
    "maxIOPS": "limit",
    "maxBytesPerSecond": "bandwidth",
    "weight": "weight",
}
DEFAULT_RATES = {"reservation": 0, "limit": 0, "bandwidth": 0, "weight": 100}
LEADER_TIMEOUT_SECONDS = 30
LEADER_RETRY_SECONDS = 0.25
CONNECT_TIMEOUT_SECONDS = 3
REPLY_TIMEOUT_SECONDS = 90

OPTIONS = [
    cfg.StrOpt(
        "flowdisk_client_config",
        default="/etc/cinder/flowdisk/client.toml",
        help="The client.toml of a provisioner, from 'flowdisk config generate'.",
    ),
    cfg.StrOpt(
        "flowdisk_local_host",
        help="The flowdisk host on this machine, through which images are copied.",
    ),
]
cfg.CONF.register_opts(OPTIONS, group=configuration.SHARED_CONF_GROUP)


class ApiError(exception.VolumeBackendAPIException):  # type: ignore[misc]
    """`status` is None if no manager has replied."""

    def __init__(self, message: str, status: int | None = None) -> None:
        super().__init__(data=message)
        self.status = status


@contextlib.contextmanager
def suppress_status(status: HTTPStatus) -> Iterator[None]:
    try:
        yield
    except ApiError as error:
        if error.status != status:
            raise


class ApiClient:
    """Sends each request to the leading manager."""

    def __init__(self, config_path: Path) -> None:
        config = tomllib.loads(config_path.read_text())
        self.directory = config_path.resolve().parent / config.get("credentials_directory", ".")
        self.manager_urls: list[str] = config["managers"]

    def send_request(self, method: str, path: str, body: Json | None = None) -> Json:
        """`path` follows "/v1/"."""
        deadline = time.monotonic() + LEADER_TIMEOUT_SECONDS
        while time.monotonic() < deadline:
            problems = []
            for url in self.manager_urls:
                try:
                    response = self._send_to_manager(method, f"{url}/v1/{path}", body)
                except requests.ConnectionError as error:
                    problems.append(f"{url}: {error}")
                    continue
                reply: Json = response.json()
                if response.ok:
                    self.manager_urls = sorted(self.manager_urls, key=url.__ne__)
                    return reply
                message = reply["error"]["message"]
                if response.status_code != HTTPStatus.MISDIRECTED_REQUEST:
                    raise ApiError(f"{method} {path}: {message}", response.status_code)
                problems.append(message)
            time.sleep(LEADER_RETRY_SECONDS)
        raise ApiError(f"{method} {path}: no leading manager: {'; '.join(problems)}")

    def list_items(self, path: str) -> Iterator[Json]:
        page = self.send_request("GET", path)
        yield from page["items"]
        while page["next"] is not None:
            page = self.send_request("GET", f"{path}?after={page['next']}")
            yield from page["items"]

    def _send_to_manager(self, method: str, url: str, body: Json | None) -> requests.Response:
        with requests.Session() as session:
            # The environment's proxy and certificate authorities are for other services.
            session.trust_env = False
            return session.request(
                method,
                url,
                json=body,
                verify=str(self.directory / "ca.crt"),
                cert=(str(self.directory / "identity.crt"), str(self.directory / "identity.key")),
                timeout=(CONNECT_TIMEOUT_SECONDS, REPLY_TIMEOUT_SECONDS),
            )


def convert_qos_specs(qos_name: str, specs: dict[str, str]) -> Json:
    """Returns all four rates of a policy."""
    rates = dict(DEFAULT_RATES)
    for key, value in specs.items():
        if key not in RATE_FIELDS or not value.isdecimal():
            raise exception.InvalidQoSSpecs(
                reason=f"QoS specification {qos_name} has {key}={value}; expected one of "
                f"{', '.join(RATE_FIELDS)} with a non-negative integer"
            )
        rates[RATE_FIELDS[key]] = int(value)
    return rates


def is_thick_type(volume_type_id: str) -> bool:
    specs = volume_types.get_volume_type_extra_specs(volume_type_id)
    return bool(specs.get("provisioning:type") == "thick")


def get_snapshot_name(snapshot: Any) -> str:
    return f"{snapshot.volume_name}@{snapshot.name}"


class FlowdiskDriver(driver.VolumeDriver):  # type: ignore[misc]
    """A volume is the disk of the same name. Cinder's interface determines the public methods."""

    VERSION = "1.0.0"

    def __init__(self, *args: Any, **kwargs: Any) -> None:
        super().__init__(*args, **kwargs)
        self.configuration.append_config_values(OPTIONS)

    @staticmethod
    def get_driver_options() -> list[Any]:
        return OPTIONS

    def do_setup(self, context: Any) -> None:
        self.api = ApiClient(Path(self.configuration.flowdisk_client_config))

    def check_for_setup_error(self) -> None:
        if not self.api.send_request("GET", "status")["upgrade_finalized"]:
            raise ApiError("the Cinder driver needs 'flowdisk upgrade finalize'")

    def _update_volume_stats(self) -> None:
        self._update_policies()
        status = self.api.send_request("GET", "status")
        free_bytes, used_bytes = (
            status["free_bytes"],
            status["used_bytes"] + status["reserved_bytes"],
        )
        self._stats = {
            "volume_backend_name": self.configuration.safe_get("volume_backend_name") or "flowdisk",
            "vendor_name": "flowdisk",
            "driver_version": self.VERSION,
            "storage_protocol": "flowdisk",
            "free_capacity_gb": free_bytes / COPY_COUNT / GIB,
            "total_capacity_gb": (free_bytes + used_bytes) / COPY_COUNT / GIB,
            "reserved_percentage": self.configuration.safe_get("reserved_percentage"),
            "max_over_subscription_ratio": self.configuration.max_over_subscription_ratio,
            "thin_provisioning_support": True,
            "thick_provisioning_support": True,
            "QoS_support": True,
            "multiattach": False,
        }

    def _update_policies(self) -> None:
        """Cinder tells no driver of a change of a QoS specification, but polls the statistics."""
        context = cinder_context.get_admin_context()
        for policy in self.api.list_items("policies"):
            name = policy["name"]
            if not name.startswith(POLICY_PREFIX):
                continue
            try:
                qos = qos_specs.get_qos_specs(context, name.removeprefix(POLICY_PREFIX))
                rates = convert_qos_specs(qos.name, qos.specs)
                if any(policy[field] != value for field, value in rates.items()):
                    self.api.send_request("PUT", f"policies/{name}", rates)
            except exception.QoSSpecsNotFound:
                if policy["disk_count"] == 0:
                    self.api.send_request("DELETE", f"policies/{name}")
            except (ApiError, exception.InvalidQoSSpecs) as error:
                LOG.error("Policy %s keeps its rates: %s", name, error)

    def _create_policy(self, volume_type_id: str) -> Json:
        """Returns the fields that give a disk the policy of that type, if it has one."""
        qos = volume_types.get_volume_type_qos_specs(volume_type_id)["qos_specs"]
        if qos is None:
            return {}
        if qos["consumer"] != "back-end":
            raise exception.InvalidQoSSpecs(
                reason=f"QoS specification {qos['name']} has consumer={qos['consumer']}; expected "
                "back-end, because QEMU cannot throttle a vhost-user disk"
            )
        name = POLICY_PREFIX + qos["id"]
        rates = convert_qos_specs(qos["name"], qos["specs"])
        # An existing policy is a conflict.
        with suppress_status(HTTPStatus.CONFLICT):
            self.api.send_request("POST", "policies", {"name": name, **rates})
        return {"policy": name}

    def _create_disk(self, volume: Any, origin: str | None = None) -> None:
        if volume.encryption_key_id is not None:
            raise ApiError(f"volume {volume.id} is encrypted, which a vhost-user disk cannot be")
        disk = {
            "name": volume.name,
            "size_bytes": volume.size * GIB,
            "serial": volume.id[:SERIAL_LENGTH],
            "from": origin,
            "reserve_space": is_thick_type(volume.volume_type_id),
            **self._create_policy(volume.volume_type_id),
        }
        self.api.send_request("POST", "disks", disk)

    @contextlib.contextmanager
    def _take_temporary_snapshot(self, volume: Any, name: str) -> Iterator[str]:
        snapshot_name = f"{volume.name}@{name}"
        # A crash of the service may have left it.
        self._delete_resource(f"snapshots/{snapshot_name}")
        self.api.send_request("POST", "snapshots", {"snapshots": [snapshot_name]})
        try:
            yield snapshot_name
        finally:
            self._delete_resource(f"snapshots/{snapshot_name}")

    @contextlib.contextmanager
    def _attach_locally(self, path: str) -> Iterator[str]:
        """Yields the NBD URI of the disk or snapshot at `path`."""
        if not self.configuration.flowdisk_local_host:
            raise ApiError("copying an image needs the option flowdisk_local_host")
        body = {"host": self.configuration.flowdisk_local_host}
        uri = self.api.send_request("POST", f"{path}/attach", body)["nbd_uri"]
        try:
            yield uri
        finally:
            self.api.send_request("POST", f"{path}/detach", body)

    def _delete_resource(self, path: str) -> None:
        with suppress_status(HTTPStatus.NOT_FOUND):
            self.api.send_request("DELETE", path)

    def _copy_raw_image(self, source: str, destination: str) -> None:
        """`destination` exists. Root may connect to every socket of the agent."""
        command = ["qemu-img", "convert", "-n", "-f", "raw", "-O", "raw", source, destination]
        self._execute(*command, run_as_root=True)

    def create_volume(self, volume: Any) -> None:
        self._create_disk(volume)

    def create_volume_from_snapshot(self, volume: Any, snapshot: Any) -> None:
        self._create_disk(volume, get_snapshot_name(snapshot))

    def create_cloned_volume(self, volume: Any, src_vref: Any) -> None:
        with self._take_temporary_snapshot(src_vref, f"clone-{volume.id}") as origin:
            self._create_disk(volume, origin)

    def delete_volume(self, volume: Any) -> None:
        self._delete_resource(f"disks/{volume.name}")

    def extend_volume(self, volume: Any, new_size: int) -> None:
        self.api.send_request("POST", f"disks/{volume.name}/resize", {"size_bytes": new_size * GIB})

    def retype(self, context: Any, volume: Any, new_type: Any, diff: Any, host: Json) -> bool:
        if volume_utils.extract_host(host["host"]) != volume_utils.extract_host(volume.host):
            return False
        if is_thick_type(new_type["id"]) != is_thick_type(volume.volume_type_id):
            # A second request could fail, and leave the disk with half of each type.
            return False
        policy = self._create_policy(new_type["id"]) or DEFAULT_RATES
        self.api.send_request("PUT", f"disks/{volume.name}/policy", policy)
        return True

    def create_snapshot(self, snapshot: Any) -> None:
        self.api.send_request("POST", "snapshots", {"snapshots": [get_snapshot_name(snapshot)]})

    def delete_snapshot(self, snapshot: Any) -> None:
        self._delete_resource(f"snapshots/{get_snapshot_name(snapshot)}")

    def snapshot_revert_use_temp_snapshot(self) -> bool:
        """A rollback is atomic."""
        return False

    def revert_to_snapshot(self, context: Any, volume: Any, snapshot: Any) -> None:
        self.api.send_request("POST", f"snapshots/{get_snapshot_name(snapshot)}/rollback")
        if volume.size > snapshot.volume_size:
            self.extend_volume(volume, volume.size)

    def initialize_connection(self, volume: Any, connector: Json) -> Json:
        """Without multi-attach, a second host is the destination of a migration."""
        path, host = f"disks/{volume.name}", connector["host"]
        exports = {item["host"]: item for item in self.api.send_request("GET", path)["exports"]}
        export = exports.get(host, {})
        if export.get("vhost_user_socket") is None:
            is_migration = bool(exports.keys() - {host})
            body = {"host": host, "protocol": "vhost-user", "migrate": is_migration}
            export = self.api.send_request("POST", f"{path}/attach", body)
        data = {"name": volume.name, "socket_path": export["vhost_user_socket"]}
        return {"driver_volume_type": "flowdisk", "data": data}

    def terminate_connection(self, volume: Any, connector: Json | None, **kwargs: Any) -> bool:
        """Returns True if the host keeps the export for another attachment, as in a resize."""
        path = f"disks/{volume.name}"
        if connector is None:
            self.api.send_request("POST", f"{path}/detach", {"force": True})
            return False
        host = connector["host"]
        attached_hosts = [(item.connector or {}).get("host") for item in volume.volume_attachment]
        if attached_hosts.count(host) > 1:
            return True
        # An evacuation detaches the volumes of a host that is down.
        is_host_down = not any(
            item["name"] == host and item["connected"] for item in self.api.list_items("hosts")
        )
        is_forced = bool(kwargs.get("force")) or is_host_down
        body = {"host": host, "if_attached": True, "force": is_forced}
        self.api.send_request("POST", f"{path}/detach", body)
        return False

    def copy_image_to_volume(
        self, context: Any, volume: Any, image_service: Any, image_id: str
    ) -> None:
        block_size = self.configuration.volume_dd_blocksize
        with image_utils.temporary_file() as file:
            image_utils.fetch_to_raw(
                context, image_service, image_id, file, block_size, size=volume.size
            )
            with self._attach_locally(f"disks/{volume.name}") as uri:
                self._copy_raw_image(file, uri)

    def copy_volume_to_image(
        self, context: Any, volume: Any, image_service: Any, image_meta: Json
    ) -> None:
        with image_utils.temporary_file() as file:
            with open(file, "wb") as empty_file:
                empty_file.truncate(volume.size * GIB)
            with (
                self._take_temporary_snapshot(volume, f"image-{image_meta['id']}") as name,
                self._attach_locally(f"snapshots/{name}") as uri,
            ):
                self._copy_raw_image(uri, file)
            volume_utils.upload_volume(context, image_service, image_meta, file, volume)

    # An export exists only for an attachment.
    def create_export(self, context: Any, volume: Any, connector: Json) -> None:
        pass

    def ensure_export(self, context: Any, volume: Any) -> None:
        pass

    def remove_export(self, context: Any, volume: Any) -> None:
        pass
