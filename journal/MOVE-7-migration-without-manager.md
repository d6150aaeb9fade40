# MOVE-7: a migrating VM has no I/O without a manager

Found by an independent test of stalls (model-labelled). **Not fixed.**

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

These histories come from reading the code. A prototype gave the standby host a token for the next attach epoch, which it used while it had no manager.
In the simulator it passed the test above, and failed two that any fix must pass:

| Test in `MigrationFault` | Result of the prototype |
| --- | --- |
| `DetachedSourceWithoutAManagerLeavesTheDiskToTheDestination` | The detached source read the disk, and the running VM's write did not complete. |
| `DestinationReadWithoutAManagerLeavesTheSourceWriting` | One read of a cut-off destination stopped the running VM, with the manager up. |

It was removed. `OnlyOneHostWritesAcrossAManagerOutage` covers the first history, which needs a second spare token.

## Why a host must wait

A host sees the same in an outage of all managers as when it alone is cut off, and is then detached by force. Any token that it uses in the first case it also uses
in the second, so the servers must tell them apart. They learn only of the revocation that the manager writes. A manager of 88abd4d revokes the epochs below the remaining
owner's, while a token that can fence that owner is above it. Such a manager may lead at any time during an upgrade, and 0.2.1 can always be rolled back.
So within this release, any spare token lets a detached host take a running VM's disk.

A fix without spare tokens needs another node to order the move against the detachment in etcd. A server could, but it would be a second writer of the catalog,
which the leader caches. That was not built.

## What a safe fix needs

1. The destination's write token has an epoch above every epoch that the source can get, so that the servers enforce the direction.
2. The manager adopts the epochs that the hosts took, and every end of a migration moves above all spare ones. After a forced abort it must assume
   that the destination wrote.
3. A session waits for the leases if any server's previous fence is above the released epoch.
4. A pool version that excludes older managers and agents.

A takeover without a release would still stall a disk with a low limit for about 9 s after the host has given up on the manager. Until then, waiting is safe.
