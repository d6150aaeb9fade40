"""Records what clients see while a flowdisk pool fails, and checks the promises."""

import argparse
import multiprocessing
import signal
import sys
import threading
from pathlib import Path

from audit.client import PROTOCOLS, ClientOptions
from audit.clock import sample_reference_time, serve_reference_time
from audit.faults import FAULT_NAMES
from audit.local_run import ETCD_COUNT, SERVER_IOPS, record_local_run
from audit.moves import DiskMover
from audit.pool import CommandError, Pool, create_disks, observe_pool, save_events
from audit.recorder import run_clients
from audit.report import check_record, format_report
from audit.snapshots import take_snapshots
from audit.vhost_user_transport import LIBRARY_NAME, load_library

STOP_SIGNALS = {signal.SIGTERM, signal.SIGINT}


def parse_address(text: str) -> tuple[str, int]:
    host, _, port = text.rpartition(":")
    return host, int(port)


def get_client_options(options: argparse.Namespace) -> ClientOptions:
    """Raises OSError now, and not in each client, if the library is missing."""
    if "vhost-user" in options.protocols:
        load_library(options.vhost_user_library)
    return ClientOptions(tuple(options.protocols), options.vhost_user_library)


def check_directory(options: argparse.Namespace) -> None:
    """Check a record. Exit with status 1 if a promise is broken."""
    report = check_record(options.directory)
    print(format_report(report))
    sys.exit(1 if report.violations else 0)


def run_locally(options: argparse.Namespace) -> None:
    """Record a temporary local cluster under random faults, and check the record."""
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    record_local_run(
        options.program,
        get_client_options(options),
        options.directory,
        options.faults,
        options.duration,
        options.seed,
        options.time_scale,
    )
    check_directory(options)


def observe_deployment(options: argparse.Namespace) -> None:
    """Create the disks in a deployed pool, then move and snapshot them until SIGTERM."""
    stop = threading.Event()
    for number in STOP_SIGNALS:
        signal.signal(number, lambda *_: stop.set())
    options.directory.mkdir(parents=True, exist_ok=True)
    threading.Thread(target=serve_reference_time, args=(options.clock,), daemon=True).start()
    pool = Pool(options.program, options.config)
    create_disks(pool)
    mover = DiskMover(pool, options.directory, options.seed)
    with (
        observe_pool(pool, options.directory, options.etcd_count, options.server_iops),
        take_snapshots(pool, options.directory, options.seed),
    ):
        while not stop.wait(options.move_period):
            mover.move_disk(mover.choose_disk())
    save_events(pool, options.directory)


def record_host(options: argparse.Namespace) -> None:
    """Run the clients of one deployed host until SIGTERM, then read its disks back."""
    host_directory = options.directory / options.host
    host_directory.mkdir(parents=True, exist_ok=True)
    client_options = get_client_options(options)
    signal.pthread_sigmask(signal.SIG_BLOCK, STOP_SIGNALS)
    with run_clients(
        options.socket_directory, client_options, host_directory, multiprocessing.Event()
    ):
        arguments = (options.clock, host_directory)
        threading.Thread(target=sample_reference_time, args=arguments, daemon=True).start()
        signal.sigwait(STOP_SIGNALS)


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="audit", description=__doc__)
    subparsers = parser.add_subparsers(required=True)
    commands = []
    for name, function in (
        ("run", run_locally),
        ("observe", observe_deployment),
        ("record", record_host),
        ("check", check_directory),
    ):
        command = subparsers.add_parser(name, help=function.__doc__, description=function.__doc__)
        command.set_defaults(function=function)
        command.add_argument("directory", type=Path, help="the record's directory")
        commands.append(command)
    run, observe, record, _ = commands
    for command in (run, observe):
        command.add_argument("--program", type=Path, default=Path("build/release/flowdisk"))
        command.add_argument("--seed", type=int, default=1, help="selects the faults")
    for command in (observe, record):
        command.add_argument(
            "--clock", type=parse_address, required=True, help="the observer's UDP HOST:PORT"
        )
    for command in (run, record):
        command.add_argument(
            "--protocols",
            nargs="+",
            choices=PROTOCOLS,
            default=list(PROTOCOLS),
            help="each connection uses one of them at random",
        )
        command.add_argument(
            "--vhost-user-library", type=Path, default=Path("build/release") / LIBRARY_NAME
        )
    run.add_argument("--duration", type=float, default=300, help="seconds of faults")
    run.add_argument("--faults", nargs="*", choices=FAULT_NAMES, default=list(FAULT_NAMES))
    run.add_argument("--time-scale", type=float, default=1, help="multiplies fault durations")
    observe.add_argument("--config", type=Path, required=True, help="an admin's client.toml")
    observe.add_argument("--etcd-count", type=int, default=ETCD_COUNT)
    observe.add_argument("--server-iops", type=int, default=SERVER_IOPS)
    observe.add_argument("--move-period", type=float, default=15, help="seconds between moves")
    record.add_argument("--host", required=True, help="the host agent's name")
    record.add_argument("--socket-directory", type=Path, required=True, help="the agent's sockets")
    return parser.parse_args()


if __name__ == "__main__":
    parsed_options = parse_options()
    try:
        parsed_options.function(parsed_options)
    except (CommandError, OSError) as error:
        print(f"audit: {error}", file=sys.stderr)
        sys.exit(2)
