# STALE-16: After an upgrade, an old copy replaced the zeros that followed an accepted loss

- **Found by:** an independent test of replication (model-labelled). The fix of [STALE-1](STALE-1-recent-image-passes.md) caused it.
- **Symptom and cause:** Earlier releases do not set `has_accepted_loss`, so the returning copy offered its lost versions.
- **Fix:** None of its own. Since the second part of [STALE-13](STALE-13-restored-write-replaces-zeros.md), no write is restored into a hole of an unmarked group.
- **Test:** `upgrade_forgets_accepted_loss.py`, which held in 3 of 3 runs, and that part's test.
- **Limit (from reading):** The copy still wins if it rejoins while the group is marked, or in a merge. Nothing has recorded such a loss, so the changelog has an upgrade step.
