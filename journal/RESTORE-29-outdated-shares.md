# RESTORE-29: a restore while a host was down gave a running disk 1 byte/s

Found by an independent test of limits (model-labelled). 88abd4d has it too.

- **Symptom:** A disk that the backup has as detached had no completion in 29 s, with status `ok`.
- **Cause:** The silent host's share was frozen at the backup's value, although it had confirmed 2.5%. `divide_rate` then had nothing available.
- **Fix:** A restore marks each share as an estimate, which the host's inventory replaces. The estimates are scaled to what the reported shares leave of the total.
  Their sum is then at least what the silent hosts enforce. While the shares still exceed the total, no disk is lowered below the idle share.
- **Rejected:** Scaling all shares in proportion. It takes half from a disk that safely has 97.5%, and does not help [RESTORE-30](RESTORE-30-limit-after-restore.md).
- **Test:** `RestoredShares.DiskKeepsWhat*`, `RestoredShares.LateDisk*` and `restore_starves_recovered_disk.py`.
- **Cost:** The optional field `DiskRecord.is_share_estimated`. The idle shares may add 5% to a limit that is already exceeded.
