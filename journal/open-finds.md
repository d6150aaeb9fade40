# Causes of the open bugs that were found after the first list

Independent tests (model-labelled) showed these on the unchanged programs, unless an entry names a simulation. The README has the symptoms, and `tests/reproductions` the scripts.
Causes and fixes come from reading the code. A bug that has had an attempt has a file of its own.

## VM-49: An upgraded agent keeps a disk for a client that had ended before
- [Fixed for a reboot](VM-49-ended-client.md). Within one boot, the agent cannot tell an ended client from an idle guest.

## ADMIN-55: An etcd member reports readiness before it listens
The restore no longer fails. [Its entry](ADMIN-55-restore-before-etcd-listens.md) has what remains of O2.

## RESTORE-40: a standby host that has missed its promotion loses its export at a restore
- **Found by:** `SlowRestoreSequences`. `RestoreSequence.StandbyHostThatHasMissedItsPromotionKeepsItsExport` is the expected failure.
- **Cause:** The servers know that the migration has ended, but not whether the standby host was detached too.
- **Fix (not tried):** store the remaining host with the revocation.

## FAIL-24: A server that is cut off from its peers keeps its groups
- **Found by:** an independent test of replication (model-labelled). 88abd4d stalled too, with an earlier form of the script.
- **Runs:** `network_fault_after_outage_stalls.py --case partition` stalled for the whole 25 s in 3 of 3 (B3), and its control for 1.5 s.
- **Cause:** `is_serving_beyond_partition` exempts the server from eviction because the hosts reach it, although it has no partner for its writes.
- **Fix (not tried):** evict a group's only member, and keep it out, while the other side can merge.

## FAIL-25: Writes wait for a faulty server during a healthy one's rejoin delay
- **Found by:** the same test. Also in 88abd4d.
- **Runs:** `--case delay` of that script stalled for the whole fault in 3 of 3 (B3), and its control for 4.4 s.
- **Cause:** `is_replaceable` finds no substitute. The healthy server does not count as needed, because each group has two members.
- **Fix (not tried):** end the rejoin delay while a server that is up reports a problem, as for a full substitute.

## FAIL-27: A brief substitute on the same machine prevents a later merge
- **Found by:** the same test. Also in 88abd4d.
- **Runs:** `rejoin_delay_colocates_substitutes.py` stalled for the whole 20 s in 3 of 3 (B3, A7), and its control for 0.1 s.
- **Cause:** `add_substitutes` chooses a server of the only machine that is up, just before another machine rejoins. That group epoch has two members, so it is not marked as unused, and `find_cover` has a gap.
- **Fix (not tried):** delay such a substitute while an evicted server of another machine answers, and mark the epoch as unused.

## Leads
None of these is traced.
- With an agent of 88abd4d in an upgraded pool, a rack's MTU fault or partition evicted the healthy rack (seen once each).
- If a guest with a limit of 20 is paused and migrated during an outage of its source's agent, it gets few IOPS until the source's QEMU exits. One of two queues waited 23 s, and the disk 6.8 s.
- With an unwritable state file, a migration and a restart of the destination's agent together stalled a limited disk for up to 10.9 s, the agent's outage included.
- On overloaded cores, one test guest with two TCG CPUs had a soft lockup before its init loaded `virtio_blk`.
- At 834b6ae, whose heartbeats were 3 bytes longer, `Seeds/UnmetAgreement` had an unreported window of 99.96% (seed 1) and an event without a miss (seed 4, as in QOS-25).
- Recovery in a full pool once took 135 s on a busy machine.
- After a rollback, servers of 88abd4d send the saved revocations as fences, which may exceed a frame with over 120,000 disks.
- In one audit, two disks had unreported misses while their host was wiped.
- `test_released_pool_is_upgraded_without_a_failed_request[hosts_first]` failed twice on an overloaded machine, and then passed 58 times.
- Seed 12261881 had requests pending 10.2 s after healing with the fixes for FAIL-21 to FAIL-23, and passes at bb4a5cb. Its groups are complete 2.3 s after healing.
- Seed 11014904 had requests pending 10.1 s after healing, at 2511def. The other 19,999 of that run passed.
- Seeds 6001961 and 6003455 had requests pending 10.1 and 11.0 s after healing, at 3eef949.
- Seed 9400982 fails the same check with 10.1 s, at 1dc2cca and dfba1ef, but keeps P3. Its servers are up 1.1 s after healing, and a migrating disk
  with a limit of 33 has its first success at 7.0 s. Its queue then drains without a gap above 0.25 s.
- Status says `unavailable` during healthy I/O if no node reaches the manager, which cannot tell that from a power loss of the pool. No alert covers a down etcd member or unreadable data.
- On overloaded cores, `test_dashboard.py` once lacked a miss on the second page of events.
- Of 60,000 seeds at bb4a5cb, 20001224, 20002357, 20055507 and 20014971 had requests pending 10.1 to 13.4 s after healing. So does 12261881 since the fixes of FAIL-21 to FAIL-23.
- With about 94% of the open space used and a load with trims, writes got `ENOSPC` once in an upgrade from 88abd4d and once in a rolling restart.
- `config generate` with a manager's new address and `--reissue` of a server once found no leader, and asked for a repetition.
- At e81b7e5, a request got `EIO` at seeds 21011519 and 21025494, each on a disk that had begun a migration. Both seeds pass at bb4a5cb, so a regression is not excluded.
  At seed 21079325, a group did not return to two complete members. Seeds 21000564 and 21040431 had requests pending 10.1 and 11.6 s after healing.
- On overloaded cores, the original script of VM-15 once saw the agent grow by 465 MiB, against a bound of 416 MiB.
