"""An import that fails after its disk's name has passed to another disk."""

from script_runner import check_script


def test_interrupted_import_leaves_a_later_disk_of_its_name():
    check_script("snapshots/failed_import_purges_other_disk.py --interrupt")
