"""Records an audit of a temporary cluster on this machine."""

import multiprocessing
import time
from contextlib import ExitStack
from pathlib import Path

from audit.client import ClientOptions
from audit.clock import write_exact_sample
from audit.faults import FaultDriver
from audit.pool import Pool, create_disks, observe_pool, save_events
from audit.recorder import run_clients

SERVER_IOPS = 2000
ETCD_COUNT = 3
CLUSTER_OPTIONS = (
    "--servers=5",
    "--hosts=3",
    "--server-size=2G",
    f"--etcd={ETCD_COUNT}",
    f"--server-iops={SERVER_IOPS}",
)
WARM_UP_SECONDS = 10


def record_local_run(
    program: Path,
    client_options: ClientOptions,
    record_directory: Path,
    fault_names: list[str],
    duration: float,
    seed: int,
    time_scale: float,
    pool_type: type[Pool] = Pool,
) -> None:
    """Ends with a kill of the whole pool, after which the clients read every sector."""
    record_directory.mkdir(parents=True)
    cluster_directory = record_directory / "cluster"
    pool = pool_type(program, cluster_directory / "client.toml")
    try:
        pool.run_command("cluster", "up", "--dir", cluster_directory, *CLUSTER_OPTIONS)
        with ExitStack() as stack:
            stop = multiprocessing.Event()
            for host, socket_directory in create_disks(pool).items():
                host_directory = record_directory / host
                host_directory.mkdir()
                write_exact_sample(host_directory)
                stack.enter_context(
                    run_clients(socket_directory, client_options, host_directory, stop)
                )
            driver = FaultDriver(pool, record_directory, seed, time_scale)
            with observe_pool(pool, record_directory, ETCD_COUNT, SERVER_IOPS):
                time.sleep(WARM_UP_SECONDS * time_scale)
                driver.run_rounds(fault_names, duration)
                driver.inject_fault(driver.choose_injection("pool"), delay=0, duration=1)
                pool.run_command("wait", "--timeout=240")
        save_events(pool, record_directory)
    finally:
        pool.run_command("cluster", "down", "--dir", cluster_directory)
