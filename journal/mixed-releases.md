# Only 0.2.1 runs beside this release

## Problem

Every release could share a pool with all earlier ones. That took special cases in about 60 files, 20 reproductions that named a commit,
three builds of old programs in each CI run, and four known issues that could not be fixed because their cause is in an old program (FAIL-11, MOVE-16, VM-37, VM-49).
Each new change of the protocol would have had to work with four releases.

## Choice

A pool upgrades through 0.2.1. Code that serves a *running* node of an earlier release is deleted. Code that reads what such a node *stored* stays,
because a store keeps its old commits, and a state file its old fields, for as long as nothing rewrites them.

| Deleted | Served |
| --- | --- |
| `supports_merges`, `drop_unreliable_holdings`, `find_merge_servers`, `complete_merge_members` | servers of 0.1 beside a merge |
| `DataLimit::is_store_full`, `ServerNotice.is_full` | hosts of 0.1.0, which refuse overwrites too |
| `send_compatible_request` and the other fallbacks of the hook and the command line | managers of 0.2.0 and 0.1 |
| `is_legacy`, `outdated_nodes`, `is_leader_identified` | nodes of 0.1 |
| `update_installed_file`, the drop-in of `prerm` | a rollback to 0.2.0 |
| `adopt_unidentified_clients`, `is_file_of_earlier_boot` | the clients of an agent of 0.2.0 at its upgrade |

| Kept | Why |
| --- | --- |
| the gates on pool versions 1 and 2 | A pool that runs 0.2.1 may never have been finalized. Without them, the upgrade would switch on the rebuild reserve, which gives `ENOSPC` in a full pool, and would change socket paths. |
| `exempt_processes` and the pattern `any:before:` | 0.2.1 has stored them for a VM that has run since 0.2.0, and the agent would lock that VM out. |
| `generation_attach_epoch`, `holdings_revision` | They mark fields of stored records as outdated, and 0.2.1 reads them. |
| the sending of `merging_incarnation`, `supports_echo` and `kIoFlagAllowsOverwrites` | 0.2.1 takes a peer without them for an old one. |
| `kLegacyVersion` | Status must name a node that was never upgraded. The pool version cannot: 0.2.0 and 0.2.1 both have 3. |
| the seal of an idle log | Only 0.2.0 needs it, but it is a second proof beside the sync mark, and tests of damaged logs build on it. |

`complete_merge_members` was the least certain deletion, because it could have hidden an incomplete reconciliation. With a probe in it, it changed no map
in 300 seeds (327 merges) and 485 simulation tests.

A design review had counted the first three rows as deletable.

## Stored data

`tests/e2e/stored_pools/` has the devices, etcd keys, host state files, backup and inflight region of a crashed, degraded pool of each release, about 200 KB each.

| Option | Drawback |
| --- | --- |
| build each release in CI | About 2,000 s of CPU time per release, and the mixed pools that are no longer supported. |
| archive the whole directory of a local cluster | It has private keys, certificates that expire, 120 MB of etcd log, and addresses that two test runs would share. |
| **archive the data, and load it into a new cluster** | The test replaces the servers' addresses in the map. |

With an empty inflight region in its place, the archive of 0.2.0 loses its write in flight, so the test does read that format. The one of 0.2.1 still passes, because that agent
also keeps incomplete requests in the ring.

The stores of 0.1.0 are also the only ones without an owner record, so the test of exchanged devices uses that archive.
Tests that need pool version 1 with another size or load lower the version of a pool of 0.2.1 in etcd.
Five reproductions still need an old writer. `./run test reproductions` builds it, and CI does not.

## Tests that changed

| Test | Change |
| --- | --- |
| 14 reproductions, `test_pool_with_shed_groups_is_upgraded_*`, `Merge.AnEvictionByAnOlderReleaseIsCompleted`, `test_only_a_rollback_overrides_the_next_kill_mode`, `test_client_of_the_previous_release_ends_with_its_boot` | Removed with the behavior that they tested. |
| `test_upgrade.py`, `test_rolling_upgrade.py`, `test_slow_server.py`, `test_store_format.py`, `test_libvirt.py`, `test_export_identity.py`, `finalize_with_added_host_down.py` | The old program is 0.2.1. The refusal of a revocation beside nodes of 0.1.0 is no longer asserted. |
| `test_client_of_the_previous_release_keeps_its_disk` | 0.2.1 stores the client's process, so the refusal names a VM, and ends with that process. |
| `test_connection_outlives_the_agent_while_its_dirty_log_is_unread` | A listener that closes each connection at its first message replaces the agent of 0.2.0. The assertions are the same. |
| `test_etcd_members_with_their_own_files_refuse_revoked_keys` | It no longer expects the installed `etcd.crl` to change. |
| the reproductions of VM-5, VM-16 and SPACE-7 | They upgrade through 0.2.1. |
