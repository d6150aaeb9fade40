# RESTORE-50: during a restore, thin disks take reserved space (open)

Found by an independent test of the operator's tools on a real cluster (model-labelled).

- **Symptom:** A thin disk grew from 48 to 182 MiB during a restore, and a disk whose reservation followed the backup could no longer be written completely.
- **Cause:** `prepare_restore` ends all reservations at once. The later ones return only with the hosts' inventories.
- **Options, none of them built:** Keeping the backup's entries under their old keys lets running servers keep what they have. Then the leader must end those that no record has.
  A later entry that ends all, followed by the current ones, spans transactions, so a server can poll in between. One entry for each known disk misses a disk without data from after the backup.
  What remains is that a scan reports the server's reservations, and that the leader ends each one once its disk's possible hosts have reported. That needs a field in `OrphanReport`.
- **Workaround:** Take a backup after each reservation, and after each snapshot of such a disk.
- **Test:** `restore_gives_reserved_space_away.py`, which fails.
