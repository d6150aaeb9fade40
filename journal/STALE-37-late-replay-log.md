# STALE-37 and STALE-38 (open): a late replay log protects only the disk's next owner

Found by the test of the fixes of [STALE-35](STALE-35-closed-handover-window.md) and [STALE-36](STALE-36-replay-skipped-in-sealed-layer.md), on processes (model-labelled). Release 0.3.0 has both. No fix has been tried.

Both start with the faults of STALE-35: a detachment, a crash of a server and of the manager, and a stopped agent. Then the partner crashes, and the first server returns from an older image. 7 or 8 of 24 blocks read as older data.

| Bug | Further trigger | Runs that fail | Cause, by reading |
| --- | --- | --- | --- |
| STALE-37 | A snapshot before the agent returns: `snapshot_before_late_log_reads_stale.py` | 4 of 4; 0 of 3 controls | The seal does not wait for the former host's log. Only the disk's next session replays it, and neither a snapshot's reader nor a clone gets it. |
| STALE-38 | Another host attaches and detaches the disk first: `second_handover_drops_late_log.py` | 2 of 2; 0 of 2 controls | `may_hand_over` accepts only the latest `previous_host`. `WriteReplayer` also drops a write from before the previous owner, which may have read the older data. |

## Options to try

- STALE-37: the seal of a detached disk waits while its `HandoverWindow` is open and the former host is silent. That also closes one of the two gaps that keep [ACCESS-2](ACCESS-2-replay-into-sealed-layer.md) open. It delays such snapshots for as long as the pool is degraded.
- STALE-38: the manager accepts the log of any host with an open window, and the replayer applies it unless an owner in between could have read from an unchecked store. A new leader knows only `previous_host`, so the record needs the earlier hosts.

Not tested: an export during STALE-37 probably keeps the older data.
