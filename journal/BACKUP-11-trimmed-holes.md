# BACKUP-11: an incremental export read trimmed holes

Found by the record of clients under faults on 0.3.0 (model-labelled): `history/export_reads_trimmed_holes.py`. It probably explains the earlier export of a 2 TiB disk that took over 90 s.

- **Symptom:** After `fstrim` while some groups needed tombstones, the export of an unchanged disk of 8 GiB read 4 GiB.
- **Cause:** The bitmap then alternates by stripes, and the export asked for the holes only of single changes of 4 MiB or more.
- **Fix:** Changes that are close together share one scan for holes.
- **Rejected, not built:** One scan of the whole disk. It would make each increment cost as much block status as a full export.
- **Cost:** A scan can cover 17 times the changed bytes. If fewer than a 17th of the groups have the tombstones, their holes are still read.

Test: `test_incremental_export_reads_no_scattered_holes`.
