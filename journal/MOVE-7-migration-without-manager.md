# MOVE-7: a migrating VM has no I/O without a manager

Found by an independent test of stalls (model-labelled). **Not fixed.** The analysis below is from reading the code, and nothing was built.

- **Symptom:** With every manager down, the standby host's requests and the destination's first write wait. That can be the source, if the
  destination's read at its start was the last request.
- **Cause:** Only a manager moves the ownership and the right to write.
- **Test:** `MigrationFault.DestinationServesWithoutAManager`, which is expected to fail.

## Why spare tokens alone are unsafe

The proposed fix gives both hosts tokens for interleaved attach epochs, with which a host fences the other by itself.

| History | Result |
| --- | --- |
| The destination takes the disk and writes. The stopped source reconnects, and uses its next token. | MOVE-1 returns. The source cannot learn of the write: its own open replaces the fence, which is the only evidence. |
| The destination alone is cut off from the manager, takes the disk and writes. The manager gives the next epoch to the source. | The same, although the manager runs. |
| A cut-off source is detached by force, and uses a spare token. | It fences the destination, unless every end of a migration revokes all spare epochs. A manager of 88abd4d does not. |
| The manager moves the disk after a clean release, while the other host uses a spare token. | The new owner skips the wait for read leases that are still valid. |

## What a safe fix needs

1. The destination's write token has an epoch above every epoch that the source can get, so that the servers enforce the direction.
2. The manager adopts the epochs that the hosts took, and every end of a migration moves above all spare ones. After a forced abort it must assume
   that the destination wrote.
3. A session waits for the leases if any server's previous fence is above the released epoch.
4. A pool version that excludes older managers and agents.

A takeover without a release would still stall a disk with a low limit for about 9 s after the host has given up on the manager. Until then, waiting is safe.
