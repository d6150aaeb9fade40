# MOVE-30: a migration's destination repeated a write over a later one

Found by an independent test of the clients, with a Linux guest and a QEMU migration (model-labelled). The same cause explains [MOVE-29](MOVE-29-queued-write-applies-twice.md).

- **Symptom:** W1 is applied and returns to its ring at the switch. The guest reads it in another queue, and writes W3. The destination then repeats W1, and the acknowledged W3 is lost (P2).
- **Cause:** Only the inflight region ordered the requests of different queues, and it does not migrate. The destination served the rings in turn.
- **The same cause:** a restored VM; a crash of the destination's agent, which lost its plan of the runs; and a stalled read. The region had that read behind the run that overtook it, but after a crash the ring had it first,
  so the run counted as unstarted. That is [MOVE-33](MOVE-33-stalled-read-hides-run.md).
- **Invariant:** A write that may have taken effect precedes every incomplete request that has not, in all queues and processes.
- **Fix:** Before the backend gets a write, the agent stores a mark for it in guest memory ([format](../docs/vhost-user.md#protocol)). Each start of the rings takes the requests up to the last mark of each ring as interrupted ones,
  and runs the marked ones first (`Device::collect_interrupted_requests`). Marked writes that overlap are a run of one ring, so no order between rings is needed.

| Option | Result, by reading |
| --- | --- |
| Let later requests wait for all available writes, and delay the replies of available reads. | Not built. It cannot tell which of two overlapping writes in two rings was applied, so a reader on another connection can see W1, W3, W1. Every migration would also hold the other queues behind a backlog. |
| Infer the started writes from each ring's order. | The same gaps, and that of the stalled read. It remains as the fallback for a ring without marks. |
| Mark the request's status byte. | Not built. A driver may poll that byte, its initial value is undefined, and the completion overwrites it before the used index moves. |
| A mark in the used element at the request's position. | Not built. Each completion out of order would shift the marks too. |
| **A set of marks, each with its head, in the first unpublished used elements.** | Chosen. A completion moves one mark at most. An agent of 0.3.0 ignores that half of the `id`, and overwrites it at the completion. |

The mark is set in `Client::start_request`, not when the device submits the write. There it may still wait for an earlier read, which must keep returning the old data.

## Cost

One store to guest memory per write, and up to two more per completion; not measured. The used ring's `flags` are no longer 0 with event indexes, where the specification tells the driver to ignore them.
After a migration from an agent of 0.3.0, or without event indexes, the other queues wait until the backlog of writes has been taken, and a stop during that time takes 2 s.

## Limits

- A destination of 0.3.0 has the bug.
- From a source of 0.3.0, the guest gets a valid order, unless that source crashed with a stalled read. A reader on another connection can still see a repetition.
- A front end that enables each ring before it starts the next, as QEMU before 7.2 does, can run a request before the agent knows the other rings.

## Tests

`StartMarks.*`, of which six fail without the fix, and `VirtqueueCrash.StartMarksOutliveTwoCrashesAtAnyStores`.
No random seed had used vhost-user. `flowdisk-sim --vhost-user` now does: **40 of its first 300 seeds fail without the fix, and none of 1,500 with it** (8,685 migrations, 8,248 crashes of an agent).

**Changed test:** `FirstReadOfARestoredGuestYieldsToAWriteOfAnotherQueue` expected that the read reaches the backend before a started write. The write now goes first, which `StartMarks` asserts. The test keeps its assertions for a write that has not started.
