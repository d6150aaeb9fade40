# VM-30: a second connection saw a resent NBD write twice

Found by reading the fix of [VM-26](VM-26-reordered-resends.md) (model-labelled). The result is described in [docs/nbd-restarts.md](../docs/nbd-restarts.md).

- **Symptom:** A reader sees W1, the writer sends W2 to that sector, and after a crash of the agent the resend of W1 replaces W2 (B2).
  A guest that cannot reconnect, as under libvirt 9, got I/O errors instead.
- **Cause:** The connection closed, and NBD does not mark a resend. In QEMU's `nbd_co_send_request`, each attempt takes the lowest free slot as its cookie, as a new request does.
- **Fix:** The connection does not close. The socket holder keeps it with a memory file, from which the next agent continues at the exact byte.

## The wrong conclusion

This entry used to say that no agent can fix the bug. Its proof, now in the [fault model](../docs/protocol.md#resent-nbd-writes), is right once the connection has closed.
It dismissed a surviving connection because "a crash just before the reply's system call and one just after it leave the same records". That is true of `send`,
but `sendmmsg` and `recvmmsg` store their byte count in the caller's memory before they return, and `SIGKILL` takes effect only then.
With that word in shared memory, 0 of 2,000 kills of a sending process left a wrong record. With `send` and a store, 1,979 did.

One assumption remains: the kernel's store does not fail. It could only if the page that the agent has written a moment earlier is unmapped during the call, and
the kill interrupts that page fault. This was not observed, and is not detected.

## Options

| Option | Result |
| --- | --- |
| skip a write that equals a recorded one; an undo log; hold readers until the resends end; reorder the resends | Not built. Each answers one history of the proof wrongly, or waits for an idle writer. |
| remember the processes that have lost their write access | Built for VM-54, and replaced by the [stored rank](VM-54-write-access.md). It does nothing for VM-30. |
| relay all NBD traffic through the holder | Not built: two more copies and two more wake-ups per request, and the holder could not be upgraded. |
| leave each request in the socket until it is answered (`MSG_PEEK`) | Not built: a client's socket buffer is about 200 KiB, less than one write. |
| keep the received stream in a ring | Not built. Requests complete out of order, so one write that waits for space would stop the connection after one lap. Each payload would also exist twice. |
| record no read data, and read again after a crash | Not built. It would save the copy below, but the kernel may cut a reply within a sector, whose rest would then come from a later write. |
| **slots, extents for payloads, and a copy of the output** | chosen |

A write costs no further copy: its payload goes from the receive buffer to an extent of the file, where it used to go to the heap. A read's data is copied once more.
The allocator takes the lowest free extent, so a steady load causes no page fault, and it punches holes only above the last 3 s's peak.

## Details that reading or the tests forced

- **Two holders.** An agent that ends between its registration and the previous holder's close would leave two copies, and the next agent would serve one socket twice.
  A reply on the channel cannot settle that, so the owner is a word in the file. A counter is not enough: a failed and a later transfer would get the same value.
- **A client that has ended** must not have its writes repeated: a reader may have seen the old data since. The holder and the agent both check for the hang-up.
- **The exit path frees buffers.** After `SIGTERM` the destructors release every payload, and the allocator would punch holes into them. It is frozen first.
- **An agent of 0.2.1 must be told from one that has just died.** A separate socket for transfers cannot do that without a race. The transfer therefore uses the NBD socket,
  where only an old agent sends a greeting.
- **Unread replies** now survive too, so the next agent charges them to the limit. Without that, a client that continued after the restart got 800 units in a window of 500.
- **The agent's own closes** had the same anomaly without any restart. It evicts a paused client whose replies hold memory or a part of the limit, and discarded the replies
  to its writes. It now keeps a writer that has an unconfirmed write. The price: that connection's memory, up to 64 MiB, leaves the disk's budget so that readers continue, and its queued replies cannot be recalled, like
  those in a ring. Holding them back and passing them through the limiter again would avoid the second; it is not built.
- The load test first required that a read returns no later write of its connection. At 400 kills it failed. With a trace, each mismatch that we looked at, in three runs of 250 kills, followed `repeat_read`:
  a write had overtaken a read that no server could answer just after the start, which `docs/vms.md` allows. The test now requires exactly the versions that were acknowledged before the read's reply.
  That failed in two of three runs of 400 kills, and this time the agent was wrong: it repeated an overtaken read before its write, which had taken effect, so the client saw a write without a reply ([VM-26](VM-26-reordered-resends.md)). The slot now records the stall, and seven runs of 400 kills passed.
- A zeroed file is not a default-constructed checkpoint. The first version expected client flags of 0 bytes.
- The first version gave each piece of a reply to the connection, whose queue copies those of up to 512 B. Small unread replies then existed twice, and the agent grew by 571 MiB
  against a bound of 416 (`unread_replies_exceed_memory_bound.py`). The connection now gets one slice of the file per reply.
- A client now waits while no agent runs, also in `NBD_CMD_DISC`. Two tests hung, because they had relied on the close. They now kill the holder too.


## Cost

`benchmarks/front_end_cpu.py --protocol nbd --seconds 3`, on an idle virtual machine with 32 AMD EPYC cores, with stores on tmpfs and verified data. Four alternating runs of each commit.
The figures are the agent's CPU time per request in microseconds: median (range). fc0b91b also has the other changes since 004b6fa; this one was not measured by itself.

| Job | 004b6fa | fc0b91b | Change |
| --- | --- | --- | --- |
| 8 KiB read, depth 1 | 118 (111 to 126) | 125 (123 to 128) | +6%, within the first range |
| 8 KiB read, depth 16 | 32.7 (29.3 to 33.2) | 32.9 (31.0 to 37.3) | none |
| 8 KiB write, depth 16 | 50.1 (45.7 to 53.7) | 48.3 (47.4 to 53.6) | none |
| 1 MiB read, depth 8 | 1,486 (1,410 to 1,700) | 1,667 (1,574 to 1,767) | +12%; 916 against 847 MiB/s |
| 1 MiB write, depth 8 | 2,638 (2,440 to 2,735) | 2,754 (2,661 to 2,829) | +4%; 472 against 456 MiB/s |

The 180 us of a large read agree with one copy of 1 MiB. Two steps would remove copies, and neither is built: decode the servers' replies directly into the output blocks, and
receive a large payload directly into its extent.

## Tests

| Test | Covers |
| --- | --- |
| `InflightLog.ThePeerGetsTheSameBytesAfterACrashAtAnyInstruction` | It single-steps a conversation with `ptrace`, and lets a second agent finish it from every state of the file. |
| `tests/e2e/test_nbd_restarts.py` | restarts within each kind of message and within a reply; 40 kills under overlapping writes and a reader, half of them in a transfer; an ended client; the limit; memory; upgrade and rollback |
| `test_libvirt_nbd.py` | a guest that cannot reconnect |
| `nbd_restart_test.cc`, odd seeds from 30,000,000 on | the whole cluster, with transfers that come after new connections |
| `reader_sees_resent_write_twice.py`, `resend_equals_new_write.py` | the original histories. Their clients now resend only after a close, as real ones do. Both still fail at 004b6fa, and `--kill-holder` shows what remains. |

The history recorder, 60 s per run on a busy machine, with both protocols:

| Programs | Seeds | Result |
| --- | --- | --- |
| fc0b91b | 7301 to 7310, mostly faults of agents | No wrong answer. Four runs kept 96 or 192 bytes too many on all servers but the wiped one: `disk recover` dropped the migration epoch (RESTORE-41). |
| with that fixed | those four again | 96 bytes on every server: the check lacked the new entry of the revocations' sequence number. |
| with the check corrected | those four; 7311 to 7314, which also kill holders; 901 and 904 | no violation |

No run showed MOVE-26, in which a repeated write replaced that of an aborted migration's destination. A review found it. Surviving connections had made it reachable without any resend.

## After a close, an error avoids the wrong answer

The proof assumed that the last write must succeed. If it fails, both histories are valid. The agent now records a checksum of each sector that another connection reads while a writer is interrupted (`ObservedSectors`).
In the [first second](MOVE-31-resend-after-aborted-migration.md) of the reconnection, it refuses a write that would bring such a value back.

| Option | Result, by reading |
| --- | --- |
| Refuse all overlapping resends | It would break P3 for every client with overlapping writes, although nobody else reads. |
| The same, if another connection exists | The agent must hold the resends for a second to see all of them. Most errors would still prevent nothing. |
| **Refuse only the return to a value that another connection has read** | Chosen. It delays nothing, and a client without a second reader never gets the error. |

- **Cost:** A new write in that second fails if it restores such a value. The record takes up to about 1 MiB per disk, until the next ordinary write.
- **What remains:** A read from before the crash. Its record would have to outlive both the agent and its holder, for every read that passes a write whose reply the client has not read.
  Also a resend after that second, a resent trim that arrives after the reply to the write before it, and a snapshot as the reader.
- **Tests:** `Resends.*`. `DoNotRestoreAValueThatWasReadBeforeTheCrash` is an expected failure.
- **A mistake:** The first version took the writer's previous connection for another reader, and seed 126 got an `EIO` after two reconnections. The reads of a connection that continues a writer no longer count.
