# Pool identity, and what a restore may conclude

## Problem

`safety/3`, on the release: etcd is erased, the manager starts and creates a new pool, and one server with a blank
device joins it. The other servers read a map with another pool id and exit at every start. The manager now serves
hosts, whose complete attachment update is empty, so they close their exports and forget them. The next restore has
no host to learn the newer disk from. Three guards existed (`has_joined_server` in the manager, the server and the
coordinator), and the one blank server turned all three off.

`safety/5` and `field/27` have the same shape. The restored manager took "the host does not list the disk" for "the
disk was detached", at every connection for ever, and "attach epoch 0" for "never written".

Each step concluded something from an absence: no key in etcd, no disk in a list, no attachment in a record.

## Who may create a pool

| Option | Result |
| --- | --- |
| An explicit `pool create` command | Safe, but every documented deployment would hang until it added the step. Not built. |
| A majority of blank servers | Two replaced devices of three, with the third server off, give a new pool over the old one. Not built. |
| Blank servers register in etcd | The keys outlive the fact (a file system that was not mounted yet), and make etcd non-empty for a restore. Not built. |
| Every configured server reports a blank store on its open control connection, and no other server reports a pool | Chosen. |

The cost: a first deployment waits for every server of the cluster file. The manager's log and API error name the
missing one.

The creation is part of the first election's transaction. The first plan kept it in `StateLoader`, after the
election, but then the waiting leader rewrites its record every 400 ms, `metadata restore` refuses the non-empty etcd,
and the operator has to erase it again.

## Who checks the id

| Node | Keeps it in | Checks |
| --- | --- | --- |
| server | the saved map in its store | maps from etcd and peers, the manager's greeting, each peer message, each session |
| host | its state file | the manager's greeting, the servers' maps |
| coordinator | nowhere | nothing: it has no state to lose |

A mismatch is ignored and logged once. Two things turned up only when the exit was removed:

- `AccessControl` read the token key once, from whichever etcd answered. A server that restarted beside the wrong pool
  would have refused every session after the restore, and hosts store a refusal as "fenced". It now starts after etcd
  has shown the server's own pool.
- A server with another pool's store now stays up, so it could give its map to a host that has none. It answers hosts
  only after the same confirmation.

The simulator's new fault, the loss of etcd's data under running managers, found one more in 8,000 seeds: a new leader
read the map, etcd was erased, and the leader read an empty catalog. The pool id matched, so the hosts dropped every
disk. The loader now ends with a transaction on the leader record.

A host without attachments ignores the stored id at its start, so that a rebuilt pool needs no work on such hosts.

The release sends no id, and 0 matches every pool. A pool is therefore protected once its managers are upgraded.

## Absence in a host's inventory

| Option | Result |
| --- | --- |
| Never detach | A disk that was detached after the backup returns as a fenced export, and cannot be deleted until someone detaches it. |
| Detach at the first inventory only | Still wrong if the state file was lost before the restore. |
| The same, unless the host says that it started without a file (commit 1998b8d) | Passed the directed tests and 300 seeds, then failed 8 of 3,000. A host that cannot write its state file keeps serving; after a restart it has an intact but old file, and no way to know. |
| Detach only if a server knows a revocation or a higher fence | Misses a detachment in the last second before the loss, as an existing test showed: servers poll the revocations. |
| The same, or if the host remembers the release | Chosen. Nothing new is stored, and the servers' part works with agents of the release. |

The third option was the wrong guess: it tried to classify the absence. The last one looks for a positive fact. If
the host and all servers have restarted and forgotten it, the disk
is attached again where the backup had it, which harms nothing. A standby export has no revocation, so its absence from
the first inventory still ends the migration.

## Orphans

Servers know every disk that was ever opened, by its fence. In a restored pool the leader sends each server the
catalog's ids, and the server scans the extents of the others, 1,024 per millisecond. A pool that was never restored
pays nothing.

Adopting orphans automatically as `recovered-ID` disks would have needed no new command. It was rejected: the size
would be a guess, an orchestrator may delete disks that it does not know, and the disk of a host that is merely
disconnected looks like an orphan. For the last reason, `orphan recover` and `orphan delete` wait for every host.

The same exchange carries those revocations, deletions included. Before, a disk that was deleted after the
backup came back, and its id was usable on the servers that had restarted and refused on the others.

## Not done

- A manager that is paused during the whole restore compares etcd revisions of two clusters. It wins only if the two
  numbers are equal at that moment. The procedure still says to stop the managers.
- If every server has restarted since etcd was lost, nobody remembers a deletion. The disk is listed and reads as zeros.
- An orphan's name, size and policy are not stored on the servers, so the operator supplies them.
