# VM-30: a second connection sees a resent NBD write twice (open; no agent can fix it)

Found by reading the fix of [VM-26](VM-26-reordered-resends.md) (model-labelled).

- **Symptom:** A reader sees W1, the writer sends W2 to that sector, and after a crash of the agent the resend of W1 replaces W2 (B2).
- **Cause:** NBD does not mark a resend. In QEMU's `nbd_co_send_request`, each attempt takes the lowest free slot as its cookie, as a new request does.
- **Tests, expected to fail:** `reader_sees_resent_write_twice.py` and `resend_equals_new_write.py` in `tests/reproductions/agent`.

## Why no agent can fix it

The second script runs these two histories of one sector. They differ only in step 3, when no agent runs.

| Step | History A | History B |
| --- | --- | --- |
| 1 | The writer sends W1 with the value 1. The agent puts its reply into the socket. | the same |
| 2 | The agent crashes. | the same |
| 3 | The writer reads the reply, and closes the socket. | It closes the socket unread. |
| 4 | The agent starts. Another connection reads: R1. | the same |
| 5 | The writer reconnects, and W2 with the value 2 completes. | the same |
| 6 | A new write with the value 1 completes. | The resend of W1 completes, with the same bytes. |
| 7 | The other connection reads: R2. | the same |

1. The agent, its files and the servers get the same input in both, so they give the same replies, whatever they record.
2. In A no two requests overlap in time, so R1 and R2 must both return 1.
3. In B, R1 = 1 puts W1 before W2, so R2 must return 2.

So one history gets a wrong answer, unless a request of A fails or waits for ever, although A is plain use (B3, C6, D11). The present choice is the safer one: the other loses an acknowledged write.
A writer that reads every reply does not help: a crash just before the reply's system call and one just after it leave the same records.
A process that outlives the agent could see step 3, but it can crash with the agent.

| Option, not built | Where it fails |
| --- | --- |
| skip a write that equals a recorded one | R2 of A |
| an undo log, so that readers get the old data until the writer has its reply | R1 of A |
| readers wait until the writer has resent everything | NBD has no end of the resends, and R1 of A would wait for an idle writer. |
| collect the writes that follow a reconnection, and first run those that equal the sector | It would pass the first script, whose resends arrive together, but not B. |

A fix needs a client that marks or orders its resends. vhost-user's inflight region does both.
