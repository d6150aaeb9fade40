# What the simulator found

The protocol was written against counterexamples and had never run. This entry lists every fault that the
whole-cluster simulator, or the review that went with it, then found. A seed reproduces a run only on one build, so
each seed belongs to the code just before its fix.

## Faults in the product

| Found by | Symptom | Cause | Fix |
| --- | --- | --- | --- |
| seeds 5, 23, 47 | Requests waited forever after healing. | A request that a server dropped was never resent, because the route answered pings. | 2e622df: request audits |
| `ServerDropsDirectRequestsOfOneHost` | Half of the reservation windows were missed. | The host returned to the faulty path every few seconds. | 2e622df: a test write before failback |
| review, then a directed test | An unacknowledged write appeared after a new owner's read (P2). | The merge checked only one of its two sides. | 5454a70; see `successor-merge.md` |
| seeds 58, 89, 394 | A group stayed unavailable forever. | Its last copy was gone, and no command could say so. | 5454a70: `server abandon` |
| seed 10816 | Writes waited forever in a full pool. | Backfill used the reserve that sequenced writes need. | d4608d3: backfill leaves half of it |
| seeds 134, 1632, 2482 | One flipped bit and one eviction lost a block. | The rebuild copied the loss. The former member had the intact block, and dropped it on its return. | c1e6901: repair from any server; keep a moved group for 30 s |
| seed 38476 | The same, for as long as the former member stayed evicted. | Repair asked only servers that were up. | 390b023 |
| seed 6038 | Stale reads after an old image and the partner's eviction. | The map's durable position was up to 15 s old. | c1e6901: peers report the position from their latest heartbeat |
| seed 412 | A server joined and was evicted every 15 ms. | The first version of the audit let the server itself judge whether it was replaceable, which it always is while down. | 240cdf5: the evicting server judges on the current map |
| seeds 2968, 1354, 10252, 1229 | `EIO` after a host lost its state file. | A returning server knew a session of the dead agent with an equal or higher counter. | 240cdf5: counters start from the wall clock |
| `SlowFailover`, cluster seeds 1 to 5 | A greedy disk stalled for up to 2.9 s after a silent failure. | It had run longest during the stall, and then waited while the others spent their idle credit. | 7c59b95: at least one in three fair turns; at most 1.9 s |
| a storm with cluster seed 2 | Reserved disks got 67% to 89% of their rate, without any fault. | In the device queue; not traced here. | Gone after the scheduler changes that followed |
| seed 44487 | A deposed host's write succeeded after the new owner had started (P2). | It was cut off with both members of one group, and the new owner used the other groups. | 390b023: a forced owner fences every group first |
| seed 59210 | One stuck device stalled a disk for as long as it lasted (P3). | Only a fence waited for the device, and a fence is not a device job. | c165031: each heartbeat round also waits for the log |
| seed 65510 | A 512 KiB read on a limited disk never completed. | The limiter took its own wait of over 2 s for a stall, and restarted. | c165031 |

The lost state file took four attempts. Saving a raised counter at once (5454a70) left 2 failures in 8,000 seeds.
Skipping 1,024 counters left 1 in 12,000, because a second loss skipped to the same value. The wall clock on a refusal
(d4608d3) left 2 in 8,000, in which no reachable server refused. Only a first counter that is already higher closes the kind.

## Dropped requests: options

- Resend after a timeout. A request may wait seconds in an overloaded device queue, where duplicates do most harm.
- Ask the server about each request identifier. It would keep a set of identifiers for every I/O.
- Ask for the count of incomplete requests on the connection. The server has that count for backpressure, and frame
  order makes the comparison exact. This was built. It sends nothing while requests complete within 250 ms.

A server that drops requests on every route must be evicted, but a host's complaint cannot be trusted: one host could
evict every idle server. A forwarder therefore writes its own request count into the audit, and only that counts.

## Left as limits

- Seed 2108: a flipped bit in a log's last commit looks like a torn write, so recovery drops an acknowledged commit. With
  a power loss of the pool and the partner's failure before the comparison, the loss is silent. Keeping such a commit
  as lost extents would make a real torn write destroy the older acknowledged data. The injector now spares that commit.
- Seed 412 again: a rollback of under 250 ms, with the partner evicted at the same moment. Such runs are counted.
- Seeds 5668 and 15796: bit rot in a range that also had an unacknowledged write, which leaves each version with one
  copy. The block returns `EIO`.

## Faults in the tests

- A request issued at the instant of a reply counted as concurrent with it. Two rule tests passed without their rule
  until issue times became the flush time, 1 ns later.
- The first stall check held unreserved disks to the failover goals by the age of their oldest request. With 41 hosts
  that age was 2.6 s without any fault, since 64 requests drain at a fair share. P3 exempts that, so
  unreserved disks are now held to the time between completions, and to 10 s by the old measure. Their queue depth in
  the 40-host tests fell to 8. Both figures are printed.
- The redirection test ran at 500 units/s per server, where 1 of 8 cluster seeds stalled 1.1 s. One turn in two instead
  of three did not cure that and broke a fairness test. It now runs at the 1,000 units/s of the other failover tests.
- The counterexample of `kCheckAtAppend` stopped failing without its rule. After 100 ms of another disk's writes, the stuck store's
  window still had room for a priority job. The old owner's write started before the fence, so it was listed as in doubt and repaired.
  After 250 ms the window is full, and a trace shows that the write stays queued until the fence has passed.

## What random seeds can and cannot find

Failed seeds of 400 with one rule removed, at 821a697:

| Failed | Rules |
| --- | --- |
| 88 to 259 | `CompareVersions`, `ReplyAfterDurable`, `TwoMembers`, `ResendInNewEpoch`, `CheckPromotionEpoch`, `KeepLastCopy` |
| 9 to 32 | `CheckFence`, `ReplyToDuplicateAfterDurable`, `HoldReads`, `FenceAllMembers`, `RepairInDoubt`, `ReplaceSuperseded`, `DetectStaleStore` |
| 1 to 4 | `CheckGroupEpoch`, `CheckAtAppend`, `TombstoneOverPendingWrite`, `CheckSourceEpoch`, `VerifyAfterRestart` |
| 0 | `OpenAfterDurable`, `CopyFences`, `ReadLease`, `WaitForLeases`, `CopyInDoubt`, `RefuseUnsafeMerge` |

The first two of the last row matter only when two agents run under one host identity, because a revocation stops any
other old owner. Only the directed tests do that. For the other four, three compound faults were added: an isolated
owner, a crash after partial writes, and slow backfill. The table was not measured again afterwards.

Two rules of the starting design have no switch, because the code has no such mechanism: ignoring writes below the
watermark, and persisting a map before use. `replication-protocol.md` says what replaces them.

## The first sweep of 100,000 seeds

At 390b023, 99,995 passed. Seeds 48184, 59210 and 95710 showed the stuck device behind a fence, and seeds 41246 and
65510 the limiter's restart. All five pass at 5d1acf0. The sweep merged 28,465 groups without a complete member, with no
violation of P1 or P2. Nine runs were not judged on those two, because an old image lost its partner.

The second sweep, at 5d1acf0, passed all 100,000, and so did the third, at cf5278a.

## What the sweeps had excused

**14 failed reads.** Any `EIO` near a flipped bit was excused, which was too wide. If the intact copy is on a down server, P3
requires the read to wait. It now does (66aa405). The remaining excuse needs an unacknowledged write near a damaged block, which
leaves each version with one copy. No wrong data is returned in either case, so P1 and P2 were not affected.

**11 runs with an old image.** P1 covers crashes, and no crash takes back a synced write. P2 has no such condition, so a stale
read in such a run would break it as worded. The pool cannot tell that image from a plain restart followed by the partner's
failure, for which P3 requires service. Only the hosts could, if replies carried the log position. That was not built, and the fault
model keeps its assumption. These runs had not been checked at all. They are now, and those that lose a write are counted.

Seeds 10,000 to 72,999 then ran, at 25a7e4b and, from 34,000, at fe486da. Four runs had an unverified old image, and none of them lost a
write. Three reads were excused. Seed 33606 failed: after a restart of every server, none joined for 60 s. The memory of dropped
requests restarted their wait for witnesses in every round. That wait now counts from the process's start (fe486da).

## After the excuses were narrowed

A sweep of 30,800 seeds had two failures, but its program predated b961262. Seed 510857 was the format of a damaged store, which
that commit had removed. Seed 831944 was new. To find the rest of its kind, an uncommitted patch added weight to the damage faults (15
for corrupt partial writes, 3 to 6 for partial writes, flipped bits, unreadable pages, failed reads and crashes), in every run with
overlapping faults, and limited the interval to 1.2 s. Those runs are "dense" below. Another patch started every run with a full pool.

| Seed | Symptom | Cause | Fix |
| --- | --- | --- | --- |
| 831944 | `EIO`; an intact copy was discarded | A returning server compared the lost block's checksum with one holder of its version: a substitute that had copied 5 of 16 sectors. It then replaced its own whole block with the marker. | 95297be: compare with every holder |
| dense 923 | `EIO` | A true double fault: an unacknowledged write on one server, a flipped bit on the other. The excuse did not look at an unverified member. | 5171038: it does, for a newer version only |
| dense 15314 | A store was damaged for good. | Transient read errors hid the header after a commit with a flipped bit. Recovery took that commit for torn and overwrote it with a seal, without the wait of 10 s. A directed test then read stale data. | The wait also covers an unreadable next header. |
| dense 15077 | Requests waited 10.5 s. | Each of a page's 20 retries for one lost extent resolved all 16 sectors of a lost write again, in 0.28 s. | Lost writes are resolved once the rest of the page is copied. |
| dense 18888 | `EIO`; an intact copy was discarded | One transient read error on the only holder of the acknowledged version made a substitute take the marker. | Up to 20 more queries, 50 ms apart |
| full 2774 | A trim of the whole disk waited 36 s. | Its first query went to a group whose in-doubt repair waited for space, which the trim would have freed in other groups. | Queries that rely on no cached answer start without the first one's reply. |
| dense 13673 | `EIO` | The open loss below. Its state lasted for milliseconds, between two inspections of the stores. | The excuse also uses the other copy's version from the previous inspection. |
| full 3380 | Requests waited over 20 s. | A substitute was 110% full. The home server of its groups stayed out, apparently for the 60 s for which a dropped request counts. | Later: [the home server returns early](slow-server-eviction.md#a-full-substitute) |

For seed 3380, letting a home server rejoin at once while a member of its group is full changed the run from before the fault, so its
passing showed nothing. It also skips the device's probation, and was dropped. With the five product fixes, 13673 was the only failure
in 15,000 dense seeds, and 3380 the only one in 4,000 with a full pool. Ordinary runs have a full pool in 4% of the seeds.

For seed 18888, a marker with the holder's version would outlast any transient error, because the repair queue fills it later. It was not
built: an owner's repair skips a sector that no member can read, so two members with different lost versions could both recover and differ.
A read error of over 1 s on that holder therefore counts as the second destroyed copy.

### The copy that is discarded as in doubt stays open

`retained-versions.md` has since closed this loss, the double faults above and seed 2108.

B left with version X in doubt, and A has lost the later, unacknowledged Y. Keeping X is safe if X was on A too, because every later owner
then had to rewrite it before a read. If X was only on B, a client may have read its predecessor. So the missing fact is whether A held X.
No stored state has it: a watermark only clears flags of present extents, and a substitute's copy of X may have come from B or from the host.

Recording the replaced version in A's in-doubt entry was examined on paper, and not built:

- The entry has 9 spare bits, and a version needs 144. It takes a new record type, in checkpoints too, which 0.1.0 refuses to open.
- One version is not enough. If the repairs of two owners reach only A, the second replaces the first, and A cannot know whether
  the first was acknowledged. It needs the chain back to the last confirmed version.
- A may have got Y by backfill, so the chain must travel in synchronization. Old servers drop it, and old stores lack it.
- After each restart of an agent, the first write of every extent would pay for the record.

Keeping the chain in memory only needs no format, but a restart of A loses it, so the excuse would remain. In 25,000 dense seeds it
excused 127 reads, and 834 were true double faults. This excuse would also have hidden seed 831944, whose state it matches: only the
directed tests guard the checksum comparison.

## 100,800 seeds with retained versions, merges and the floor

At 5649390, two of the seeds from 100001 failed.

- **118932:** the check after map 14 found one sector on one server. The new member had copied a lost marker, which counts as a copy, and its repair
  had replaced that marker in the index 1.5 ms earlier, but was not yet durable. The check sees neither. The final reads of both copies were right.
  Counting data that is only in memory would have hidden a promotion before its commit. Before it reports a violation, the check now recovers a copy of each
  server's durable pages instead, and counts the markers there. With the same trace hash, the seed then passes, which proves that the marker was durable.
- **110585:** requests were pending 10.2 s after healing. The first guess, a rejoin delay of 8 s, was wrong: a group needed the server, which waited only for its own device.
  That device had fallen to 30 units/s during the process's first capacity probe, which had no estimate to bound it and queued 128 reads. They took 4.4 s, of which 3.7 s came
  after healing. A limited disk's forced attach added its 6.4 s. The probe now deepens only until its jobs queue for 10 ms. With that change in this one process, so that the
  earlier trace stays, the server rejoins 2.8 s sooner and the seed passes. Letting a needed server join with such a queue was rejected: its requests would have waited behind it.

## Results by build

At commit 5649390, `flowdisk-sim --seed 100001 --count 100800` passed 100,798 seeds, and no read was stale or failed. In seed 110585, requests
waited for 10.2 s after a chain of failures had ended. In seed 118932, the check of the copies met a repair that was not yet durable.
Servers that fail in turn wait until the disks have resumed, so the runs do not cover two stalls that join: those have reached 16 s.
With every run forced to start on a full pool, 1 of 4,000 seeds failed at commit a327f67: requests waited 15 s for write credit after a slow device had recovered.

The table gives the longest stall under a storm, in seconds, at commit f79ee89, with and without a manager, on 4 servers
of 1,000 units/s that are 55% reserved. The coordinator row has 8 servers of 500 units/s and 40 hosts.
`simulation_test --gtest_filter='*SlowFailover*:*SlowRedirection*'` prints the figures.

| Fault | Goal | Stall | Oldest request |
| --- | --- | --- | --- |
| server crash, restart or failed sync | 1 | 0.08 | 0.52 |
| one or both paths, reset or silent | 1 | 0.51 | 0.53 |
| redirection, then a crash of the busiest coordinator | 1 | 0.91 | 2.89 |
| server pause, power loss, partition or stuck device | 2.5 | 1.81 | 2.76 |
| device 100 times slower | 10 | 2.18 | 3.56 |
| server drops requests | 10 | 1.14 | 1.94 |

For a reserved disk, the stall is the time for which one request stays its oldest. For other disks it is the time
without a completion. The last column applies the first measure to all disks, so it includes the time that a greedy
disk's 64 requests take to drain while the reservations catch up.
