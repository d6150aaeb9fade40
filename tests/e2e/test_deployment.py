"""The Debian package, and the steps of docs/deployment.md on one machine."""

import configparser
import random
import re
import shutil
import socket
import subprocess
import tempfile
from pathlib import Path

import pytest
from local_cluster import BUILD_DIRECTORY, REPOSITORY, Cluster, run_flowdisk, run_program
from verified_workload import verify_contents, write_random_contents

CLUSTER_TEMPLATE = """
state_directory = "ROOT/state/{name}"
socket_directory = "ROOT/{name}"
socket_group_access = true
etcd = { name = "etcd", address = "ADDRESS" }
managers = { name = "manager", address = "ADDRESS" }
servers = { name = "server-{1..2}", address = "ADDRESS:740{1..2}", size = "1G" }
hosts = { name = "host-0" }
"""


@pytest.fixture(scope="module")
def package_root(tmp_path_factory):
    directory = tmp_path_factory.mktemp("package")
    cpack_config = BUILD_DIRECTORY / "CPackConfig.cmake"
    subprocess.run(["cpack", "--config", cpack_config, "-B", directory], check=True)
    (package,) = directory.glob("flowdisk_*.deb")
    subprocess.run(["dpkg-deb", "--extract", package, directory / "root"], check=True)
    subprocess.run(["dpkg-deb", "--control", package, directory / "control"], check=True)
    return directory / "root"


class Deployment(Cluster):
    """Nodes that run as child processes, without the launcher and the device model."""

    def __init__(self, root, program):
        super().__init__(root / "pool", program)
        self.root = root
        self.processes = []
        address = "127." + ".".join(str(random.randint(1, 254)) for _ in range(3))
        text = CLUSTER_TEMPLATE.replace("ROOT", str(root)).replace("ADDRESS", address)
        (root / "cluster.toml").write_text(text)
        self.generate_configuration()

    def generate_configuration(self):
        self.run("config", "generate", self.root / "cluster.toml", output=self.directory)

    def get_node_config(self, name):
        return self.directory / "nodes" / name / "node.toml"

    def start_nodes(self):
        for path in self.directory.glob("nodes/*/node.toml"):
            command = [self.program, "node", "--config", path]
            self.processes.append(subprocess.Popen(command, cwd="/"))
        self.run("wait", timeout=120)

    def stop_nodes(self):
        for process in self.processes:
            process.terminate()
        while self.processes:
            self.processes.pop().wait()


@pytest.fixture
def deployment(package_root):
    # pytest's own directories are too deep for Unix sockets.
    with tempfile.TemporaryDirectory() as root:
        deployment = Deployment(Path(root), package_root / "usr/bin/flowdisk")
        yield deployment
        deployment.stop_nodes()


def test_packaged_program_serves_a_disk_across_a_change_of_authority(deployment):
    deployment.run("etcd", "bootstrap", config=deployment.get_node_config("etcd"))
    deployment.start_nodes()
    uri = deployment.create_attached_disk("payments", reservation=100)
    contents = write_random_contents(uri)
    # There is no socket for fault controls.
    sockets = sorted(filter(Path.is_socket, (deployment.root / "host-0").iterdir()))
    assert [path.suffix or path.name for path in sockets] == [".exports", ".sock", ".vblk"]
    assert {path.stat().st_mode & 0o777 for path in sockets} == {0o660}
    files = sorted(set((deployment.root / "host-0").iterdir()) - set(sockets))
    assert [path.suffix or path.name for path in files] == [".replay-log", ".writer"]
    assert {path.stat().st_mode & 0o777 for path in files} == {0o600}
    device = (deployment.root / "state/server-1/device").stat()
    assert device.st_blocks * 512 >= device.st_size

    deployment.stop_nodes()
    shutil.rmtree(deployment.directory)
    deployment.generate_configuration()
    deployment.start_nodes()
    verify_contents(uri, contents)


def test_packaged_programs_run_the_demo_scenario(package_root):
    scenario = package_root / "usr/share/flowdisk/scenarios/demo.toml"
    command = [package_root / "usr/bin/flowdisk-load", "run", scenario]
    result = subprocess.run(command, capture_output=True, text=True, cwd="/")
    verdicts = dict(re.findall(r"^(P\d) +(\w+)", result.stdout, re.MULTILINE))
    assert (verdicts.get("P1"), verdicts.get("P2")) == ("HELD", "HELD"), result
    # A delay of the client's own timestamps can break these. test_nbd_clients.py tests the limit.
    assert {verdicts[promise] for promise in ("P3", "P4", "P5")} <= {"HELD", "BROKEN"}, result
    assert " 0 errors and 0 unanswered" in result.stdout


def test_server_refuses_a_device_with_other_data(deployment):
    device = deployment.root / "state/server-1/device"
    device.parent.mkdir(parents=True)
    contents = bytes(1024) + random.randbytes((64 << 20) - 1024)
    device.write_bytes(contents)
    result = deployment.run("server", config=deployment.get_node_config("server-1"), check=False)
    assert result.returncode == 1 and "neither blank nor a flowdisk store" in result.stderr
    is_unchanged = device.read_bytes() == contents
    assert is_unchanged


def test_misuse_of_a_deployment_is_refused(deployment):
    def get_error(*arguments, **options):
        return deployment.run(*arguments, check=False, **options).stderr

    assert "has the role host" in get_error("server", config=deployment.get_node_config("host-0"))
    assert "etcd bootstrap" in get_error("etcd", config=deployment.get_node_config("etcd"))
    assert "expected a client.toml" in get_error("status", config=deployment.root / "cluster.toml")
    assert "'cluster up'" in get_error("cluster", "wipe", "server-1", dir=deployment.directory)
    assert "'cluster up'" in get_error("cluster", "up", dir=deployment.directory)


def test_missing_etcd_program_does_not_use_up_the_bootstrap(deployment):
    config = deployment.get_node_config("etcd")
    deployment.run("etcd", "bootstrap", config=config)
    deployment.environment["PATH"] = str(deployment.root)
    for _ in range(2):
        assert "etcd-server" in deployment.run("etcd", config=config, check=False).stderr


def test_generating_again_changes_no_file(deployment):
    def read_files():
        return {path: path.read_bytes() for path in deployment.directory.rglob("*.*")}

    original_files = read_files()
    deployment.generate_configuration()
    assert read_files() == original_files


def test_generation_overwrites_no_unrelated_cluster_file(tmp_path):
    (tmp_path / "cluster.toml").write_text("# Another cluster\n")
    example = REPOSITORY / "packaging/examples/cluster.toml"
    result = run_flowdisk("config", "generate", example, output=tmp_path, check=False)
    assert "choose another output directory" in result.stderr
    assert [path.read_text() for path in tmp_path.iterdir()] == ["# Another cluster\n"]


def test_documented_cluster_files_are_valid(tmp_path):
    document = (REPOSITORY / "docs/deployment.md").read_text()
    examples = re.findall(r"```toml\n(.*?)```", document, re.DOTALL)
    assert (REPOSITORY / "packaging/examples/cluster.toml").read_text() in examples
    node_counts = []
    for example in examples:
        (tmp_path / "cluster.toml").write_text(example)
        table = run_flowdisk("config", "check", tmp_path / "cluster.toml").stdout
        node_counts.append(len(table.splitlines()) - 1)
    assert node_counts == [55, 198, 1000]


def test_packaged_units_give_nodes_cpu_priority_over_vms(package_root, tmp_path):
    def read_unit(name):
        unit = configparser.ConfigParser(interpolation=None)
        unit.read_string((tmp_path / name).read_text())
        return unit

    for path in (package_root / "usr/lib/systemd/system").iterdir():
        text = path.read_text().replace("ExecStart=", f"ExecStart={package_root}")
        (tmp_path / path.name).write_text(text)
    instance = tmp_path / "flowdisk@host-0.service"
    # systemd only warns about an unknown key or an invalid value.
    assert "flowdisk" not in run_program("systemd-analyze", "verify", "--man=no", instance).stderr

    service = read_unit("flowdisk@.service")["Service"]
    # A dash in the name would nest the slice, and its weight would not count against machine.slice.
    assert "-" not in service["Slice"]
    settings = read_unit(service["Slice"])["Slice"]
    default_weight = 100
    assert 0.1 <= default_weight / (default_weight + int(settings["CPUWeight"])) <= 0.25
    assert "CPUQuota" not in settings and "CPUSchedulingPolicy" not in service


def test_nodes_report_readiness_and_an_agent_only_with_its_sockets(deployment):
    deployment.run("etcd", "bootstrap", config=deployment.get_node_config("etcd"))
    deployment.start_nodes()
    socket_path = Path(deployment.create_attached_disk("payments").partition("socket=")[2])
    deployment.stop_nodes()
    assert not socket_path.exists()
    # Each starts alone, so readiness must not depend on another node.
    for name in ("host-0", "server-1", "manager", "etcd"):
        with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as receiver:
            receiver.bind(str(deployment.root / f"{name}.notify"))
            receiver.settimeout(60)
            command = ["env", f"NOTIFY_SOCKET={receiver.getsockname()}", deployment.program, "node"]
            command += ["--config", deployment.get_node_config(name)]
            deployment.processes.append(subprocess.Popen(command))
            assert receiver.recv(100) == b"READY=1"
            assert name != "host-0" or socket_path.with_suffix(".vblk").exists()
            deployment.stop_nodes()


@pytest.mark.parametrize(
    "version, prefix", [("3.4.23", "experimental-"), ("3.5.21", "experimental-"), ("3.7.0", "")]
)
def test_etcd_gets_the_options_of_its_version(deployment, version, prefix):
    program = deployment.root / "etcd"
    program.write_text(f'#!/bin/sh\necho "etcd Version: {version}"\necho "$@"\n')
    program.chmod(0o755)
    deployment.environment["PATH"] = str(deployment.root)
    config = deployment.get_node_config("etcd")
    deployment.run("etcd", "bootstrap", config=config)
    options = deployment.run("etcd", config=config).stdout.split()
    assert [option for option in options if "experimental" in option or "-san-" in option] == [
        f"--{prefix}peer-skip-client-san-verification"
    ]


def test_package_installs_the_libvirt_hook(package_root):
    assert (package_root / "etc/libvirt/hooks/qemu.d/flowdisk").stat().st_mode & 0o777 == 0o755


def test_package_has_the_changelog_with_the_upgrade_steps(package_root):
    changelog = package_root / "usr/share/doc/flowdisk/CHANGELOG.md"
    assert changelog.read_text() == (REPOSITORY / "CHANGELOG.md").read_text()
