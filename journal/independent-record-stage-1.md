# Independent records of 278259cf

Model-labelled. The unchanged programs ran as separate processes under random faults. No record had a lost write, a stale read,
a second writer, a changed snapshot, an exceeded limit or an unexpected exit of a node. Three bugs of rank 4 are new.

## Method

`tests/reproductions/history/record_families.py` records every request and reply of a disk, its snapshots, clones, imports and rollbacks.
`check_families.py` checks the record. New in these records are:

- vhost-user rings that stop, continue, or move to another connection or host with their requests. `ring_transport.py` sends QEMU's messages; QEMU itself did not run.
- NBD clients that resend in a random order, and clients that are suspended.
- Metadata restores with snapshots and clones from after the backup.
- Forced and refused detachments, a host's deleted socket directory or read-only state directory, and pauses of any node for 5 to 90 ms.

A client that resends, and a guest with several queues, has no overlapping changes in flight. That leaves out VM-30, MOVE-29 and MOVE-30.
Up to four records shared four cores; only the one for B5 ran alone.

| Count | `record_families.py` | `record_history.py` |
| --- | --- | --- |
| records; minutes of load | 24; 58 | 3; 15 |
| fault intervals | 1,864 | 432 |
| answered requests | 849,525 reads and block statuses, 568,503 changes | 513,556 |
| metadata restores | 17, which 677 snapshots crossed | 12 |
| stops of rings | 1,407; 945 moved the guest, and 212 took the 2 s after which requests return | |
| resent NBD requests | 4,182 | |
| snapshots, exports and rollbacks checked | 3,054, 1,045 and 261 | 21, 13 and 21 in `release` |

`verify_family_checker.py` plants 17 kinds of violation, and the final checker reported each.
A transfer of `snapshot_recorder.py` now times out after 120 s without a reply. In a `release` record of 10 minutes, the 2 TiB disk had 8 rollbacks and was checked to the end.

## Verdicts

| Promises | Verdict |
| --- | --- |
| B1, B2, D1, D12, D21, X5 | Held, also with power losses of FUSE devices |
| D2 to D4, D19, D20, D27, N11 | Held for the data under damage, wipes and old or recent images. Counters and events were not checked. |
| D10, D11, D18, D33, C2, X4 | Held |
| D16, C16 | Held in 105 forced detachments, and 67 attempts to detach a disk in use |
| B3, B12, A1 to A3, A5, A7, A30, C6, C12, C21, C22 | Held. The longest stall with an agent, a path and a replica was 8.1 s. |
| A14, A15 | I/O continued with a read-only state directory and a deleted socket directory. Status was not checked. |
| B4, L1, L7, L11 | Held: at most 100.0% of a limit and 99.9% of an aggregated one, with moved guests, clock steps and restores |
| B5 | Held in the 1,027 windows of one record that were not exempt, with little reserved |
| C8, C18, C24 | Held. A stop took at most 2.1 s. |
| C9, S3, S11 | Held in one record of a full pool |
| N1, N3, N5, N7, N12, O27 | Held for the contents |
| U1, U10, U11 | Held in one record |
| O4, O7, O10, O11 | No contradiction in the errors and the sampled statuses |
| L6 | **Broken:** an incremental export reads half of the holes that were trimmed under `needs_tombstones`, 4 GiB for an unchanged disk of 8 GiB. `export_reads_trimmed_holes.py` shows it. It probably explains an export of the 2 TiB disk that the recorder ended after 90 s. |
| O38 | **Broken:** a purged disk with a clone returns as `recovered-ID`, with its reservation. `restore_revives_purged_origin.py` shows it. |
| A11 | **Broken** on devices whose I/O runs in the event loop: a server that was evicted for its pauses stayed out of an idle pool for 60 to 190 s, until the run ended. That happened on FUSE, and in one of two runs on tmpfs. On a modelled device or an ordinary file it returned. `recovered_server_stays_out.py` shows it. Its own measurements of the capacity probably keep it starved. |
| S6, N6 | Open: a minute after the last purge, servers used 132 or 264 bytes too many in two records with restores, and 1,639 in one without. The first two are multiples of a revocation's size. Not traced; those records still fail. |

## Reports that were not bugs

The first three changed the checker or the recorder after a failing record.

| Report | Cause |
| --- | --- |
| A bitmap lacked a sector. | The sector was beyond the snapshot's end, where a grown clone showed zeros. The check now ends there. |
| A write was answered before an earlier read. | The read preceded the first reply to a restored guest, which the fault model allows. The checker had applied that only to a client's first connection. |
| An orphan kept its space. | Probably a disk from after the backup that was purged while it had a clone. The recorder now deletes the orphans after a restore. |
| A clone lost its export, and another disk waited for 18 s. | Their host lost its state file during a restore, and both attachments followed the backup. The manual lists that loss. The stall above leaves this record out. |

## Not checked

| Promises | Reason |
| --- | --- |
| B6, B9, B10, B14, B16, B17, A8, A18, A21, A24, A27, A29, S10, S13, S15, N16 | They need a large pool or much data. |
| B7, B11, B13, B15, L2 to L5, L8 to L10, L12 to L18, all of R | They need a measured, steady load on idle cores. A paused client's replies count only if they certainly arrived within the window. |
| D5 to D9, D13, D14, D17, D23, D26, D28 to D32, D34 to D36, A4, A6, A9, A10, A12, A13, A16, A17, A19, A20, A22, A23, A25, A26, A28, A31 | No record had the fault, or the checker does not look at the promised detail. |
| D15, D22, D24, D25, D37 | Only as far as the contents that clients read show them |
| C1, C3 to C5, C7, C10, C11, C13 to C15, C17, C19, C20, C23, C25 to C30 | They need QEMU, libvirt, OpenStack or the protocols' bounds. |
| The remaining B, S, O, U, N and X | A record of requests does not show them. |

No record had delayed, reordered or duplicated packets, because the kernel lacks `netem`.
