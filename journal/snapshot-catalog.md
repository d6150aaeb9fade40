# The control plane of snapshots

This entry describes commit b3f019b. [The port](snapshot-port.md) lists what has changed since.

## Problem

Layers give a disk frozen versions. Something must decide when one exists, who may read it and when it ends, while managers, hosts
and servers fail, and after a restore has made the catalog older than the data. Only the options in bold were built; the others were
rejected on paper.

## Who chooses the layer

| Option | Why not |
| --- | --- |
| The manager commits a pending snapshot with the next layer, and the host saves that layer, switches and reports. | The host must not switch before its state file is durable, so a full file system stops backups. Worse, a file that was unreadable, then unwritable, then readable again gives a session a lower layer than the disk has used, and its writes are hidden. A group of disks must also fit into one etcd transaction. |
| **The session chooses, the servers keep the layer with the fence, and one commit names it afterwards.** | A failed attempt uses up one of 65,534 layers. |

With the second there is no pending state to resume. An attempt that a crash interrupts leaves a layer that no record names, which is the
same state as a deleted snapshot. One disk's attempts are serialized, so their commits are in the order of their layers.

## Deletion is derived

`snapshot delete` removes one record. `LayerCollector` computes from the catalog which layers nothing names, and tells the servers. Putting the
release into each command's transaction would have needed it in snapshot deletion, purge, the retention timer, rollback, detachment and restore,
and the purge of a last clone can end 63 ancestors, which exceeds a transaction. A new leader examines every disk that has had a snapshot.

## Detached disks

A detachment may leave writes in doubt, and only a session can settle them.

| Who opens it | Drawback |
| --- | --- |
| the last host | It may be dead or fenced, which is when an operator wants a snapshot most. |
| any host | It would get a token for another tenant's disk. |
| the manager | The first choice, until the deployment guide showed that managers need no route to the servers. |
| **a server** | It connects to all others, and disconnects after a minute without a request. |

The session needs a new attach epoch, since the detachment revoked the last one. That would have made the next owner wait 2.2 s for a
predecessor's read leases, so the release of the last host passes through the sealer's epoch. A disk that has had no session since its last snapshot
needs only the commit.

## An attached snapshot is a disk record

It has its own identifier, so flows, policies, admission, shares, revocation, metrics and the agent's state file needed no change. Two costs:

- Each detachment leaves a revocation, and servers load all of them at their start. 12,000 nightly backups would add 4.4 million a year.
  The collector deletes a reader's revocation once its layer is released, because the servers refuse the token from then on.
- The listings of disks must skip these records, and the operations on disks must refuse their names.

A rollback is a clone that takes over the name. `lineage` keeps the snapshots with the name. Each rollback to a snapshot that was taken after
the previous one adds an ancestor, so 63 of those are the limit.

## After a restore

The catalog may list deleted snapshots, and lack later ones and their clones. Releasing "what nothing names" would then destroy data. Every restored record is
therefore marked, and the collector waits for all servers' scans, merges their layer tables, and gives each unknown layer a record before it releases
anything. The ancestors of orphans count as users.

Rewriting every record showed an older hazard: a change could reach a host between its connection and its inventory, and replace a newer attachment
with the backup's. A host now gets no change before its complete update.

A disk that was rolled back after the backup cannot keep its name, because the name would lead to older contents without any error.

## Times

Four runs of `benchmarks/snapshots.py` on a loaded machine gave medians of 22 to 37 ms for a snapshot of an attached disk, 27 to 56 ms for a detached one, and
62 to 193 ms for the command. Starting the program takes 35 to 38 ms of CPU, as it did in d64d0fd. 12,000 snapshots took 7.4 to 8.1 s in three of them.

## Export

| Option | Why not |
| --- | --- |
| `qemu-img convert`, and `qemu-img rebase` for an increment | The rebase compares both images, so it costs the disk, not the changes. |
| `qemu-img convert` with `x-dirty-bitmap` | An unstable option, which presents clean and dirty as allocation, so a trim cannot be told from no change. |
| **our own copy loop between two NBD exports, with `qemu-nbd` writing the file** | 250 lines, which the import shares. |

With QEMU's clusters of 64 KiB, 25,600 scattered blocks of 4 KiB in 4 TiB would take 1,600 MiB of clusters and about 490 MiB of L2 tables
(computed). The export lists the changes first and picks the cluster size with the smallest file.

That export then took 147 s, although listing the changes took 0.6 s. With clusters of 4 KiB the L1 table has two million entries, and QEMU's default
overlap check walks it before every write. With `overlap-check=constant` it took 8 s. All times here are from 32 cores at a load average of 40 to 90.

Later runs of the same export took 6 to 27 s on tmpfs. The first guess was the index on the device, but listing took 0.8 s, and `qemu-nbd` was the busy
process: it called `fdatasync` twice for each new L2 table. The file is temporary until our own `fsync`, so those calls protect nothing.

| Options of `qemu-nbd`, cumulative; one run each | On tmpfs: wall; CPU, s | On ext4: wall, s |
| --- | --- | --- |
| `overlap-check=constant` | 7.8; 6.5 | over 60 |
| `--cache=unsafe` | 8.7; 7.6 | |
| `l2-cache-size=1M` | 7.7; 6.3 | |
| **`--aio=io_uring`** | 4.8; 3.2 | 8.2 |

An import spends about 2 s for each file of a 4 TiB chain with small clusters, in QEMU's block status.

qcow2 has no field for a comment, and nothing in it identifies a backing file's contents. A script that reuses `sunday.qcow2` would silently corrupt
every chain on it. The name of an empty bitmap holds the snapshot's identifier and its base's.
