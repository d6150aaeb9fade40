# STALE-20: After a loss that 0.2.0 accepted, an old copy replaced acknowledged zeros

- **Found by:** an independent test of replication (model-labelled). It was the limit of [STALE-16](STALE-16-upgrade-forgets-loss.md) and [STALE-17](STALE-17-old-copy-fills-holes.md).
- **Cause:** That release recorded no accepted loss. A server that had been down since kept its copy, became a substitute, and won a merge against holes.
- **Fix:** Every accepted loss removes a server. A server whose label is of that release, and has fewer removed servers than the map, drops at its join each copy that the map does not count on.
- **Review:** The first version asked only for a holding. An arbiter may have none, because holdings are dropped when they are redundant or the map is too large.
  It then lost its copy, and the merge settled the disputed sectors as zeros. An arbiter now keeps its copy.
- **Test:** `OldStore.*` and `OldStoreOfAGroup.*`, which construct the label and the map of that release.
- **Cost:** The map does not tell a loss from any other removal. Such a server may therefore copy its groups again needlessly, and its old copy repairs no damaged sector.
- **Rejected:** Setting `has_accepted_loss` at the join protects only later zeroings. Dropping before the join would raise the store's position, and could hide a rollback.
- **Limit (from reading):** If the process crashes between its join and its first commit, the next one takes the new membership for one of the old release, and keeps the copy.
  That release saved its map up to 1 s late, so such a membership may hold acknowledged writes, and keeping is the choice that loses none. The operations guide has the remedy.
