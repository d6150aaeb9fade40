# Review of two changed checks of the recorder

An independent review (model-labelled) of `tests/reproductions/history/check_history.py`, by reading and with synthetic records. `verify_checker.py` passes 64 of 64. No history was recorded.

## Freed space (a71a279): as strict as it can be

`RevocationTable::save_revocations` stores one sequence entry under a constant key, so it cannot accumulate. The sequence number has the leader's epoch in its upper 32 bits,
so the first revocation exceeds the rounding to 65,536 and stores the entry. The recorder purges its disks before it measures, so every live server must have it.
The check requires the entry and remains an equality: one byte more, one entry more and one entry fewer all fail. The range for orphans is unchanged.

## Health while a drained server is down (58894ec): a correct exemption, but wider than necessary

`add_servers` and docs/monitoring.md agree that a down server is no problem once it is drained and has no membership, so the former check was wrong.
A degraded or unavailable group and any listed problem still contradict `ok`. But `count_drained_outages` infers the state from the fault intervals, and compares only counts:

| Case, with health `ok` and 3 of 4 servers up | Result | Evidence |
| --- | --- | --- |
| `server drain` was refused, as for overcommitment, and that server is then killed. | **Accepted wrongly.** The injector ignores the exit status, and records the interval anyway. | Reading |
| The drained server pauses for 0.1 s and stays up, while an active one is down. | **Accepted wrongly.** The exemption does not identify the server. | Synthetic record |
| The drained server has restarted, but has not rejoined. | Reported wrongly: its outage interval has ended. | Synthetic record |
| The server is drained within a `remove` interval, and is down. | Reported wrongly, as before the change. | Synthetic record |

The first two hide a defect only if status also omits that server's problem and its degraded groups.
The exact check would sample `server list` before and after each status, and exempt only the servers that are down, drained and without a group. It is not implemented.

## Second review

An independent review (model-labelled), by reading, of two later changes.

| Check | Verdict | What could be stricter |
| --- | --- | --- |
| `HolderMonitor` counts a lost marker that precedes its write's acknowledgement | The new match credits only the exact version. | The older branch counts a marker of any version for an acknowledged write. It should require that write's version or a later one. |
| health beside a drained server (6458d7a) | It answers the four objections above. | It samples `server list` only after the status, so a drained server that fails in between can hide an active one. |
