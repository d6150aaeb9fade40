# Causes of the open bugs that were found after the first list

Independent tests (model-labelled) showed these on the unchanged programs. The README has the symptoms, and `tests/reproductions` the scripts.
Causes and fixes come from reading the code. A bug that has had an attempt has a file of its own.

## Simulator seeds that fail at 605b9f5
Both are stalls that were read only in the log. Neither has an ID or a test.
- 3001675 (11.1 s): one of three servers cannot open connections. It evicts the healthy two in turn, every 2 s, and never itself. This may be a regression from FAIL-2.
- 730338 (13.2 s): three servers fail in turn while synchronizations stall, and a limited disk's agent loses its state file twice. The stall lasts through a second merge, until healing.

## Leads
None of these has been run or traced.
- A second process that recovers a live shared volume might mark the running server's store as outdated (`permit_truncation`).
- `check_not_awaited` has no reports just after a manager's failover.
- The recorded positions may refuse the documented repair of an unreadable end of the log.
- A fenced VM's `virsh save` image is not checked when it is restored on another host (VM-1). The hook accepts `<reconnect timeout='0'>`.
- After a rollback, servers of 88abd4d send the saved revocations as fences, which may exceed a frame with over 120,000 disks.
- One simulator seed of 1,500 had an attachment that never completed.

# Bugs in the restore, revocations and printed steps

An independent test of the operator's tools (model-labelled) showed these on the unchanged programs of 6ca976f.
Causes and fixes come from reading the code, and no fix was built.

# Guests, migrations and the upgrade from 88abd4d

An independent test of clients (model-labelled) showed these on the unchanged programs of 6ca976f. Causes and fixes come from reading the code.

## MOVE-16: A reader hangs on a migration's source that runs 88abd4d
- **Runs:** 2 of 2: no reply in 30 s (B3, D11, U1). An upgraded source held. The documented order of the upgrade passes through this state.
- **Cause:** a regression from MOVE-1. `ignores_revocation` in `MigrationArbiter::can_grant` (src/manager/ownership.cc) drops every ownership request of such a source, for reads too.
- **Fix:** add an upgrade step: end the readers of a disk before it migrates from an agent of 88abd4d.

## MOVE-17: A leader of 88abd4d between two newer ones fails a former source's writes
- **Runs:** 2 of 2 on a limited disk that no longer migrates (B3, U2). Two restarts of a current manager held.
- **Cause:** a regression from MOVE-1. `writer_export_generation` outlasts the migration, and a manager of 88abd4d sends 0. `AttachedDisk::apply_attachment` (src/host/attached_disk.cc)
  compares it with the previous message only, and calls `revoke_writes` again.
- **Fix:** keep the highest value that the agent has seen.

## VM-35: The hook refuses the restore of a domain that was never fenced
- **Runs:** 3 of 3 with the leader and 2 of 2 with the backup (C13, C17). Both controls held, and so did 88abd4d. An orderly stop of the leader at a random time showed it once too.
- **Cause:** a regression from VM-1. `detach_disks` (src/cli/libvirt_hook_command.cc) removes the stop record only after a reply that names the ended socket. A lost reply or an admin's
  detachment leaves it until the domain next stops on that host.
- **Fix:** let the manager say whether the recorded export ended by force.

## ADMIN-33: The upgrade breaks `virsh` commands without a step in the changelog
- **Runs:** 2 of 2 for each variant, one of them in a pool that 88abd4d had created, where all three worked before the upgrade (U1, U2, C13). The controls held.
- **Cause:** `authorize_hook` (src/manager/api_attachments.cc) needs a recorded UUID, which an imported disk lacks and a hook of 88abd4d never sends. The changelog's step covers only domains
  that ran before the upgrade. `HostAttachments::detach_disk` (src/cli/libvirt_hook_command.cc) reads the absent `connection_count` of an older agent as 0, and retries for 30 s.
- **Fix:** add both steps to the changelog, and make `connection_count` optional.
## VM-34: A migration that ends just after a restart of the source's agent corrupts guest memory
- **Runs:** 2 of 2 each with SIGTERM and SIGKILL: 34 to 36 MiB of a completed `O_DIRECT` read of 48 MiB were wrong, with no error (B2, C6). The same restart 4 s before the end held (2 of 2).
  88abd4d has it too (1 of 1), but its docs said to cancel a migration while the source's agent is down. That warning is gone.
- **Cause:** `OrphanedGuest::serve_connection` (src/node/orphaned_guests.cc) closes a running device's connection once the next agent listens. QEMU discards the dirty log unread, and only
  `Client::set_log_base` on the next connection marks all memory. The window is QEMU's `reconnect` time. **Same mistake (read only):** any close by the agent, and the whole outage of an agent of 88abd4d, as in the upgrade.
- **Fix:** while logging is enabled, pass the connection to the next agent, or keep it until QEMU stops the device or ends the logging. Restore the warning, also in the upgrade steps.

## ADMIN-37: A deleted etcd member that has never run stays a voter
- **Found by:** an independent test of the store (model-labelled).
- **Runs:** 4 of 4: `config generate` succeeded and printed only `Stop etcd-3`, and one failure of the other three members ended the quorum (O24). A member that had run was removed.
  Status names the entry, but the first `flowdisk wait` after the manager's restart passed. 88abd4d could not remove it at all (ADMIN-7).
- **Cause:** `remove_revoked_etcd_member` (src/node/etcd_removal.cc) searches by name, which an unstarted entry lacks. Since the fix of ADMIN-34, no `etcd remove` is printed.
- **Fix:** also match the peer address of the previous cluster file.
## QOS-26: Padding reads in a full pool break reservations
- **Found by:** an independent test of the store (model-labelled).
- **Runs:** 3 of 3 at 83 to 85% reserved: two writers of 512 B and a reader got 79 to 81% of their reservations (P5), with the cause `overcommitted`. Unaligned writes of 8 KiB gave 47%.
  88abd4d, and a pool below its data limit, gave at least 106%.
- **Cause:** a regression from SPACE-8. `SpaceGate::start_padding_reads` (src/replication/space_gate.cc) gives its reads the write's deadline. Neither they nor the padded length count
  against the disk's reservation or in `capacity_iops`, so a write of 2 device units takes up to 6.
- **Fix:** count these units in the disk's reported load, or pad only while a server is near its capacity, and not already at the data limit.

## FAIL-12: An MTU mismatch on the uplink of a larger rack still evicts healthy servers
- **Found by:** an independent test of the store (model-labelled).
- **Runs:** 2 of 19 faults with two racks of four servers stalled I/O until they ended after 28 s (B3, A11), on a busy machine. Both followed a fault of the other rack.
  The others took 2 to 9.4 s, so the script often holds. An uplink that dropped everything cost at most 1.8 s, 10 times. 88abd4d has FAIL-8, of which this remains.
- **Cause:** a server of the healthy rack is evicted with "its network is too slow: 8 units/s". Which probes gave that value is not traced. The faulty rack then has last full copies,
  and `is_replaceable` (src/server/failure_detection.cc) keeps its servers. `drop_report_time_` (src/server/peer_monitor.cc) evicts a second healthy server.
- **Fix:** a server that most hosts reach with large echoes ignores such reports, and lost probes do not count as slowness.

## VM-41: A domain that stops just after etcd lost its quorum does not start again on its host
- **Found by:** an independent test of the host agent (model-labelled).
- **Runs:** 3 of 3: the hook fails with "no leading manager answered" (C14, C15). A stop 20 s after the loss held, and so did 88abd4d (1 run each).
- **Cause (read, not traced):** the leader sends `is_detaching` (MOVE-8), cannot commit, and steps down. The agent must keep the flag, because the commit may still apply.
- **Fix (not tried):** confirm the quorum before `begin_detachment`. A loss between that check and the commit would still block the start.
