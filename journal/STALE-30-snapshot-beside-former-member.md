# STALE-30: A snapshot read older data from a rolled-back former member

- **Found by:** a test of the replication core on real processes, `snapshot_reads_stale_from_former_member.py` (model-labelled).
- **Symptom:** Server B crashes just after it has acknowledged writes, and a snapshot is taken. B's partner A crashes before the rebuild has ended, and B starts from an image without those writes.
  5 to 8 of the snapshot's 24 blocks were then old, until A returned.
- **Cause:** The host replayed a write only once no process had been a complete member throughout. Until then B's copy counted in a merge, although etcd lacked its position. A seal waited only for the members' positions, and
  a snapshot's readers have no log. [STALE-31](STALE-31-write-not-at-risk-beside-its-partner.md) has the same cause.
- **Fix:** One invariant, in `is_suspect`: an acknowledged write is on members whose positions etcd will record, or it is replayed to all members. The substitute stores a lost marker, which wins in a merge, and repairs it from A.
  A seal waits for every unfinished replay. Reads continue meanwhile while a continuous copy exists.
- **Tests:** `SealBesideFormerMember.*`, `FullReplayLog.DelaysASnapshot*`, `SafetyRules.*ReplayToSubstitutes`, and the seeds' step `roll_back_former_member`.

## The same mistake elsewhere

| Case | Now |
| --- | --- |
| B restarts at once and is unverified; the seal passes; A fails. | The restart starts the replay too. |
| A replay that only one member had answered did not delay a seal. | It does, until the group has a second member. |
| B has left its group, but still runs, as a slow server does. | Leaving the group starts the replay, whether or not B is up. |
| The full log has dropped the write, so nothing can be replayed. | The seal waits until B has returned or its groups are rebuilt. |

## Options

| Option | Why not |
| --- | --- |
| Hosts report B's commit count, and the map stores it. | One host could make any intact store count as an old image. |
| The seal waits for the rebuild. | No snapshot for hours after each failure. |
| The substitute always repairs its markers at once. | Built first. A planned restart then copied 16 to 32 KiB of older data in two tests that allow none. The substitute of a server on leave now keeps its markers. |
| No substitute repairs its markers before the backfill. | Not built. If both other copies are then lost for good, those sectors give `EIO` instead of zeros. |

## Cost

Each eviction or restart replays that server's unrecorded writes, those of about the last 0.5 s, without data. The substitute fetches them before its backfill. No format or message changes.
If both full copies are abandoned during a leave, or within a second of an eviction, the replayed sectors give `EIO` until they are written.
A snapshot that a host of 0.3.0 seals during the upgrade still has the bug.

## The oracle

The seeds excused a stale read after any power loss of the host and any change of owner. They now excuse what D4 does: a power loss before the agent has run for a second after the crash, and a host that was down, paused or cut off when it lost the disk.
With the fix removed (`--remove-rule 32`), 5 of the seeds 1 to 300 failed, each first in the check of the map's holders. With it, 800 seeds of four ranges passed.
