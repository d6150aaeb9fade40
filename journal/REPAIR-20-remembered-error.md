# REPAIR-20: a remembered read error failed the reads of an intact last copy

Found by the simulator (seed 21025494 at 004b6fa), and shown on processes by an independent test (model-labelled).

- **Symptom:** One read of a last copy failed after 1 s, as after a command timeout. The guest then got `EIO` for 200 s, although the device would have returned the page.
- **Cause:** Since [REPAIR-9](REPAIR-9-slow-media-error.md), the store does not read a page again for 200 times as long as it took to fail. That saves the rebuild, the scrub
  and the probes from waiting. But the same memory also decided that a guest's data was lost.

## Options

| Option | Result |
| --- | --- |
| Retry after 4, 16, 64 and then 200 times the latency (0a9ac90) | The script holds, but `EIO` outlasts the fault by up to three times its duration. Each retry runs inside a device job, so `slow_media_error_blocks_rebuild.py` evicted the server again, and a unit test had to allow four more failed reads. |
| A smaller fixed factor | Not built. The script needs at most 30, and the unit test at least 40. |
| Let a client's read bypass the memory | Not built. The slow read is then a device job, which the watchdog takes for a stuck device. |
| A recheck outside the device queue, on a client's demand (chosen) | Background work is as in 0.2.1, and the unit test has its former bound. |

A client's read of a remembered page starts one read of that page, and is answered with "retry later" until it ends. A success ends the error. A failure
*confirms* it for 4 s plus its duration. Only a confirmed error lets a read fail.

The first design confirmed an error for twice its latency. But a host fails a read only after 20 refusals in a row, 100 ms apart, so an error of 200 ms would
never have ended the read.

The intact copy may be on a server that has left the group. A fetch's reply therefore says whether its error is unconfirmed, and the fetch of a repair for which a client waits
starts the recheck. Release 0.2.1 ignores both fields, and behaves as before.

- **Tests:** `DelayedErrorOfALastCopy`, with the holder as a member and drained; `UnreadableBlockTest.ARecheckConfirmsOrEndsAnErrorThatTakesSeconds`.
- **Cost:** A read of a sector that is really lost fails one device error later. While a guest keeps reading it, the drive spends under half of its time in error recovery.
  A drive that serves nothing else meanwhile counts as stuck, as before.
- **What remains:** A fault that ends just after a failed recheck still fails reads until that confirmation ends.
