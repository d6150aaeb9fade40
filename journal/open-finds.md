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
- Seed 31206284 stalled a disk for 13.6 s in a catch-up at 0505b4d, after two losses of its state file. Seed 31505125 had requests pending 10.1 s after healing at 28dd051.
- At e81b7e5, seeds 21000564 and 21040431 had requests pending 10.1 and 11.6 s after healing.
- On overloaded cores, the original script of VM-15 once saw the agent grow by 465 MiB, against a bound of 416 MiB.
