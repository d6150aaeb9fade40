# VM-54: a restart of the agent returned a lost write access

Found by an independent test (model-labelled). Three of its four cases were regressions from the fix of [VM-33](VM-33-connection-transfer.md).

- **Symptom:** After a restart, a connection that had lost its write access overwrote acknowledged data and locked the writer out, or its write in flight applied a second time (P2).
- **Cause:** The rule "a connection may write until a newer one has written" compared a counter of the agent process. A transferred connection and a reconnection both counted as new.

## Options

| Option | Result |
| --- | --- |
| 1. A priority per connection that the holder keeps, set to 0 at a revocation (7740e2b), and a list of superseded NBD processes in the state file (2f7d980) | Held in the four scripts. But a revocation reached only connections that the agent had at that moment, so a second restart before a transfer forgot it. The list was saved lazily, and a vhost-user reconnection was new. 0.2.1 also refused its new message, and with it every transfer after a rollback. |
| 2. A table by socket cookie, with nothing in the transfer | Not built. An entry must stay for as long as a holder may have the socket, which the agent cannot see. An unknown cookie is ambiguous: revoked and forgotten, or accepted by 0.2.1. |
| 3. Refuse writes until the holder has passed on every connection | Not built. A paused holder would stall the disk, and an idle NBD client reconnects at any later time. |
| **4. A rank per connection, and the writer's rank stored before its first write** | Chosen. |

With option 4 nothing is revoked connection by connection. "May write" is `rank >= writer's rank`; the left side never rises and the right side only rises, so the order of events cannot matter.

- A rank is (age, serial number). A reconnection takes the age of its process's interrupted connection, and a new serial number. It thus outranks its predecessor and nothing else that was newer.
- A connection counts as interrupted if the agent ended or closed it, or if its peer hung up with a write in flight. Any other close by the peer is deliberate, so "reconnect to write" still works.
  A reconnection that ends before its first request passes the age on.
- The rank travels as the payload of `kBeginTransfer`, which 0.2.1 ignores.
- A transfer without a rank comes from 0.2.1 or from a listener's backlog. It ranks above the stored state and below this process's connections. My first idea was the lowest rank, but
  after a rollback and a second upgrade the stored writer is outdated, and the VM would have got I/O errors.
- The state is a file beside the sockets, replaced by a rename without a sync, because no connection outlives a reboot. The state file has a lazy copy for a full or deleted socket directory.

## Several connections of one process

The first version handed a process's ranks to its reconnections one for one. The history recorder, whose clients of a disk share a process, then got 298 `EPERM` at seed 5103 (1 of 2 runs):
it dropped an NBD connection with writes in flight, wrote over vhost-user, and 13 s later opened a new NBD connection, which inherited the dropped one's age.
By reading, a reader that reconnected before the writer of its process had the same effect.

The agent sees the same input whether that connection is new or a reconnection, so one of the two must get the other's treatment. I first marked the connections that had never sent a write, which covered only the reader.
Now a reconnection ranks no lower than the writer if that belongs to the same process. A process can thus replace only its own latest writer, as it always could by opening a connection.
Transferred connections keep their exact ranks, also within one process.

vhost-user needs no such guess, because QEMU keeps the inflight region across a reconnection. A new region has 16 more bytes for the rank, which 0.2.1 does not map. A connection that presents it
gets exactly that rank before its first request, whatever its process. This can only lower a rank, since the peer can write the region. A reset of the device frees the region, so the process's entry is still needed.

## Tests

- `WriteAccess.NoOrderOfRestartsTransfersAndReconnectionsChangesIt` searches the histories of three processes and nine kinds of steps until it finds no new state (8,405 states), against a model without restarts.
- `tests/e2e/test_write_access.py` runs 8 sequences of stops, crashes, and paused or killed holders on real processes, each with 8 disks: both protocols for either connection, and the newer write before or after the first restart.
  All 8 fail with 0.2.1.
- The history recorder, 60 s per run on a busy machine, found no violation at 9c648c4: seeds 901 (restore), 904 (shared), 5103, and 7302 to 7304 (hosts).
  Those three had shown unfreed space before, until a71a279 corrected that check.

## Cost and limits

- One small file is replaced at each connection, each close and each change of the writer. A write of the current writer costs one pointer comparison.
- A restart of the agent no longer repairs a VM whose write access a tool has taken. That repair was the bug.
- A process that closes its connection while no agent runs, and then opens a new one on purpose, counts as reconnecting once.
- An NBD reconnection of a process outside the agent's PID namespace cannot be recognized, and counts as new. Its name matches every process of its user, so an entry could lock out the next VM, and would never expire.
  [A later change](VM-54-ambiguous-reconnections.md) closed this, and replaced the rule for several connections of one process.
- If the socket directory is unwritable and the agent crashes within 0.5 s of a change, that change is lost.
