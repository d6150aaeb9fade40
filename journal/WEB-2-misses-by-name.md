# WEB-2: the dashboard found misses by name

Found by a test of the dashboard on 0.3.0 (model-labelled).

- **Symptom:** An attached snapshot had no misses, a new disk had those of a deleted one, and the link to all misses included disks whose names contain the disk's.
- **Cause:** Events name a snapshot `DISK@NAME` and its flow `DISK@NAME@HOST`, names are reused, and the link used the search.
- **Fix:** Each stored miss already had its disk's id. The API now shows it and filters by it, and the panel and its link use that.
- **Cost:** A rollback gives a disk a new id, so its earlier misses are found only by the search.

Tests: `check_misses_of_a_snapshot` and `check_no_other_disk_is_shown`.
