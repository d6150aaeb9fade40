"""A short audit of a real cluster. Stalls and rates depend on the machine and are not asserted."""

import shutil
from pathlib import Path

from audit.client import PROTOCOLS, ClientOptions
from audit.disks import DISKS
from audit.local_run import record_local_run
from audit.report import check_record, format_report
from audit.vhost_user_transport import LIBRARY_NAME

PROGRAM = Path(__file__).parents[2] / "build/release/flowdisk"


def test_data_promises_hold_under_faults(tmp_path):
    directory = tmp_path / "record"
    options = ClientOptions(PROTOCOLS, PROGRAM.with_name(LIBRARY_NAME))
    record_local_run(
        PROGRAM, options, directory, ["server", "deposed"], duration=16, seed=1, time_scale=0.2
    )
    shutil.rmtree(directory / "cluster/state")
    report = check_record(directory)
    broken_promises = {violation.promise for violation in report.violations}
    assert broken_promises.isdisjoint({"P1", "P2"}), format_report(report)
    for disk in DISKS:
        counts = report.statistics[disk.name]
        assert counts["reads"] and counts["writes"], disk.name
    assert any(counts.get("snapshots_read") for counts in report.statistics.values())
    assert report.statistics["tenant"]["peak_share_of_limit"] > 0
