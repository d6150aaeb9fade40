# Independent records of 4777b554

Model-labelled. The unchanged programs ran as separate processes. No random record had a lost write, a stale read, a changed snapshot
or an unexpected exit of a node. **All 17 records exit with status 1**, for the reasons below. Directed scripts show two stale reads
that release 0.3.0 does not have.

## Records

Each record had 120 s of load, and ran once. Up to three shared four busy cores with the directed scripts.

| | `record_history.py` | `record_families.py` |
| --- | --- | --- |
| profiles and seeds | leaves 7101, snapshots 7102, full 7103, slow 7104, membership 7105, replays 7106, upgrade 7301, release 7303, images 7305 | replays 7201, power 7202, full 7203, images 7204, handovers 7205, merges 7206, upgrade 7302, network 7304 |
| fault intervals | 600 | 523 |
| requests | 737,888 | 280,662 reads and block statuses, 154,282 changes |
| migrations; forced attachments | 92; 277 | 209; 92 |
| snapshots, exports and rollbacks | 115, 12 and 8 compared | 772 checked, 258 and 122 |
| longest stall | 6.1 s | 6.1 s |

Both `upgrade` records started from release 0.3.0.

## Verdicts

| Promises | Verdict |
| --- | --- |
| B1, B2, D1 to D4, D19, N1 | Held in the records, for the contents. See the directed scripts for D4 and D19. |
| B4 | Held: at most 100.0% of a limit |
| B3 | **Broken** in `power` 7202: two requests took 11.8 and 11.5 s. All servers lost power, and one returned 15 s late. Its eviction took 7 s, because a restarted server gives its neighbors 6 s. Both disks began and ended a migration meanwhile, while the other hosts were paused or killed. The rest of the wait is not traced. Without the migrations and the hosts' faults, I/O resumes after 6.5 s, and with 0.3.0 after 6.7 s. |
| S6, N6 | **Not decided:** every record fails `space_not_freed`. In 15, each server has 102 bytes more than expected. That equals three copies of the label's new `saved_position` of 34 bytes, which `LABEL_SUFFIX_BYTES` of `check_history.py` lacks. In `membership` 7105 one server has 102 and four have 108, which is not traced. `upgrade` 7301 has no excess, but the checker expects the migration entries of a store of 0.2.1. The checker was not changed. |

## Directed scripts

They are in `tests/reproductions/replication`. The counts are the runs with older data.

| Script | Runs | Controls | 0.3.0 | Cause |
| --- | --- | --- | --- | --- |
| `closed_handover_window_drops_honest_log.py` | **3 of 3** | 0 of 3 | 0 of 2 | The window of [ACCESS-1](ACCESS-1-replay-log-of-a-former-owner.md) closes while a failed server is still a holder. The manager acknowledges and discards the log of a host that had released the disk in order. |
| the same with `--snapshot` | **3 of 3** | not run | 0 of 2 | The log arrives within the window, but after a snapshot of the detached disk. Since [ACCESS-2](ACCESS-2-replay-into-sealed-layer.md), servers skip a sealed layer. |
| `upgraded_servers_skip_replay_of_released_host.py` | **5 of 5** | 0 of 2; 0 of 2 with an upgraded host | 0 of 2 | The same skip. A host of 0.3.0 seals before any replay, so its attached disk reads older data. |

These held:

| Script | Counts |
| --- | --- |
| `ordinary_faults_beside_replays.py` | 6 runs with 36 faults and 888,352 requests: one saturated, two in a full pool, and three mixed with 0.3.0. The longest stall took 3.7 s, and the slowest snapshot 1.7 s. `ENOSPC` occurred only in the full pool with snapshots, as in SNAP-3. |
| `plain_power_loss_with_late_partner.py` | 18 crashes of all servers and the host, 161,021 writes and 18,432 reads, without a loss, `EIO` or `disk_changed` event. The devices kept their unsynchronized writes. |
| `replay_markers_of_released_layers.py` | 3 variants. It does not verify that the substitutes had markers. |
| `history/check_write_replay.py --seed 7401` | 10 rounds |
| The scripts of STALE-28, STALE-30, STALE-31 (the host's power loss), ACCESS-1 to ACCESS-3 and ADMIN-70 | one run each |

STALE-29, FAIL-42 and the limit of the replay log were only read. No run had more than a few dozen disks.
