# STALE-20: After a loss that 0.2.0 accepted, an old copy replaced acknowledged zeros

- **Found by:** an independent test of replication (model-labelled). It was the limit of [STALE-16](STALE-16-upgrade-forgets-loss.md) and [STALE-17](STALE-17-old-copy-fills-holes.md).
- **Cause:** That release recorded no accepted loss. A server that had been down since kept its copy, became a substitute, and won a merge against holes.
- **Fix:** Every accepted loss removes a server. A server whose label is of that release, and has fewer removed servers than the map, drops at its join each copy that the map does not count on.
- **Review:** The first version asked only for a holding. An arbiter may have none, because holdings are dropped when they are redundant or the map is too large.
  It then lost its copy, and the merge settled the disputed sectors as zeros. An arbiter now keeps its copy.
- **Test:** `OldStore.*` and `OldStoreOfAGroup.*`, which construct the label and the map of that release.
- **Cost:** The map does not tell a loss from any other removal. Such a server may therefore copy its groups again needlessly, and its old copy repairs no damaged sector.
- **Rejected:** Setting `has_accepted_loss` at the join protects only later zeroings. Dropping before the join would raise the store's position, and could hide a rollback.

## A crash between the join and the first commit

- **Found by:** reading, and then on processes by an independent test of restores (model-labelled): `crash_at_join_keeps_old_copy.py` read 1 MiB of old data instead of zeros, in 2 of 2 runs.
- **Cause:** The next process took the first one's membership for one of the old release. That release saved its map up to 1 s late, so such a membership may hold acknowledged writes, and the copy stayed.
- **Fix:** A join with such a label records in the map the last epoch in which the old release can have written. Later processes inherit it, until one has saved a label.
  The record names its process and applies only to an older label, so neither a return to the old release nor a label that is too large for its mark makes a needed copy look unused.
- **Rejected:** A commit before the join, as above. The first epoch of any later release, without the process: the old release may run again afterwards.
- **Cost:** Two fields of a server's entry, from that join until its next one. Earlier releases ignore them.
- **Test:** `OldStore.CrashesBetweenTheJoinAndTheFirstCommitKeepNoOldCopy`.
- **Limit (from reading):** Another server commits the join. If that one runs 0.3.0 or an earlier release, it records nothing. The operations guide has the order of the starts.
