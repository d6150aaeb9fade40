# Journal

Each entry records a problem, the options that were tried with their numbers, and the choice. It
describes the code of its time; the [manual](../README.md#documentation) describes today's.
`scripts/index-journal` writes this page.

## Design decisions

- [A store with a billion extents](a-billion-extents.md)
- [What limits an agent, and the comparison with Ceph](agent-speed.md)
- [Aggregated policies](aggregated-policies.md)
- [The archived tree](archived-tree.md)
- [The blocked writes of a migration's source lose no data](blocked-writes-of-a-revoked-source.md)
- [Rate control that cannot collapse](bounded-rate-control.md)
- [Work for many disks at once](bulk-work.md)
- [A catch-up that follows the missed writes](catch-up-journal.md)
- [Checkpoints and starts with 12,000 disks and 92 TB](checkpoint-steps.md)
- [Edits of the cluster file](cluster-file-edits.md)
- [The writes of many disks share a commit's flushes](commit-delay.md)
- [A host's cost does not depend on the number of servers (GROW-1)](connection-cost.md)
- [Contradictions in the documents of 0.3.0](contradictions.md)
- [Format 2 as the default, and the conversion of existing stores](converting-stores.md)
- [What the fixes of 0.2.1 cost together](cost-of-the-fixes.md)
- [Speed of the data path](data-path-speed.md)
- [Configuration, packaging and the local cluster](deployment.md)
- [Destructive steps, and what each verifies first](destructive-steps.md)
- [Throttled and small devices](device-health-and-space.md)
- [The device scheduler: what stays, and what it delivers](device-scheduler.md)
- [An etcd member that starts without data](etcd-member-rejoin.md)
- [One slow etcd request failed `cluster up`](etcd-timeout-at-cluster-up.md)
- [A new etcd cluster token for each bootstrap](etcd-token.md)
- [A loop that is short of CPU time handles its events in batches](event-batching.md)
- [The identity of an export](export-identity.md)
- [The speed of an incremental export](export-speed.md)
- [Where the time of a failover went](failover-stalls.md)
- [A flow kept the charge of its former weight](fair-queue-weight-changes.md)
- [A joining member copies only the fences that differ](fence-digests.md)
- [Fewer packets on connections that carry few requests](fewer-packets.md)
- [Zeros ahead of the log in a file that was never written](file-initialization.md)
- [Upgrades that can be undone, and certificates that renew in place](finalizing-upgrades.md)
- [Format 1 on the code of format 2](first-format-on-shared-code.md)
- [Why 107,100 seeds missed the loss through shedding](forgotten-substitutes.md)
- [The bounded rate control with 400 hosts](four-hundred-hosts.md)
- [What the front ends cost](front-end-profile.md)
- [Grants held a rising load down](grants-after-a-rise.md)
- [The default group count follows the servers](group-count.md)
- [An agent offloads only batches of 400 us](host-offload-threshold.md)
- [One verification for every image file](image-verification.md)
- [The size of the index's cache](index-cache-size.md)
- [The index on the device](index-on-the-device.md)
- [Pins: a server on an index that is not in memory](index-pins.md)
- [The index is charged when a sector is allocated (GROW-6, SPACE-8, SPACE-33)](index-space-at-allocation.md)
- [I/O threads around one logic thread](io-threads.md)
- [Revoking keys](key-revocation.md)
- [192 servers](large-pools.md)
- [What limits 1 MiB requests](large-requests.md)
- [A server's share follows its write latency at its own load](latency-at-equal-load.md)
- [Latency histograms and the diagnosis of a disk](latency-histograms.md)
- [Layers: the data plane of snapshots and clones](layers.md)
- [Leaves at full size](leaves-at-full-size.md)
- [A slow server leaves and returns by quarters of its groups](leaves-by-quarters.md)
- [A path that a stored domain can keep](libvirt-hook.md)
- [One ledger for an aggregated limit](limit-ledger.md)
- [The limiter](limiter.md)
- [The program is linked with ThinLTO](link-time-optimization.md)
- [Live migration](live-migration.md)
- [The load generator and the checker](load-generator.md)
- [Why 400 hosts on one machine missed their windows](local-fleet.md)
- [A corrupt write that was never acknowledged](lost-writes-in-doubt.md)
- [Keeping copies on different machines](machine-separation.md)
- [The manager's control loop](manager-control-loop.md)
- [Leader election, failover and restore](manager-failover.md)
- [A larger margin, a floor that yields, and the eviction of late devices](margin-floor-and-late-devices.md)
- [Media errors](media-errors.md)
- [One server plans membership from everybody's reports](membership-from-reports.md)
- [A mirror that became readable looked like another process](mirror-becomes-readable.md)
- [A small commit is written twice at once](mirrored-commits.md)
- [A node that misses a finalization](missed-finalization.md)
- [Only 0.2.1 runs beside this release](mixed-releases.md)
- [NBD reconnects](nbd-reconnect.md)
- [Driving the pool from OpenStack](openstack.md)
- [Order the replies of overlapping writes, not their execution](ordered-replies.md)
- [Overdue jobs at a device that has lost its speed](overdue-jobs-at-a-slow-device.md)
- [Measuring the pauses of a server](pause-measurement.md)
- [Placement follows capacity](placement-by-capacity.md)
- [A capacity that an operator can plan on](planned-capacity.md)
- [A server steps aside without a rebuild](planned-restarts.md)
- [Pool identity, and what a restore may conclude](pool-identity.md)
- [FAIL-32: the restart of 192 servers](pool-restart.md)
- [Priority at every hop](priority-connections.md)
- [Every error that ends a process](process-exits.md)
- [Bottlenecks outside the device](qos-congestion.md)
- [Reservation deadlines and fair queuing](qos-deadlines.md)
- [What each layer of rate control gains, and the stripe size](qos-layers.md)
- [A storm's onset, coordinators, one slow machine and slow writes](qos-network.md)
- [Bounding the wait of unreserved requests](qos-overdue-requests.md)
- [Overload, starvation and write skew](qos-overload-and-skew.md)
- [Trim, write-zeroes and block status](range-requests.md)
- [Rate control of release d64d0fd, as measured](rate-control-at-d64d0fd.md)
- [The constants of rate control](rate-control-constants.md)
- [What each mechanism of rate control gains](rate-control-removals.md)
- [Reads beside servers that run in bursts: neither hedging nor other steering pays](read-steering.md)
- [Overwrites in a full pool, and room for a rebuild](rebuild-reserve.md)
- [Recoverable deletion, and who changed a disk](recoverable-deletion.md)
- [A store with damage in every segment refused its repairs](repairs-in-an-exhausted-log.md)
- [Where the replication protocol departs from the starting design](replication-protocol.md)
- [Reserved space](reserved-space.md)
- [Seeds for metadata restores](restore-seeds.md)
- [Retained versions, and the damaged last commit](retained-versions.md)
- [Format 2 for new pools](second-format-for-new-pools.md)
- [The seeds of 0.3.0](seeds-of-0.3.0.md)
- [A selfish tenant and one failure](selfish-tenants.md)
- [The logic thread after format 2: a flat table stays, allocators and prefetching do not](server-allocator-and-prefetch.md)
- [A server's CPU time at a fleet's request rates](server-cpu-at-fleet-rates.md)
- [Data bytes leave the server's logic thread](server-speed.md)
- [The simulated Unix socket hid its peer's close](simulated-socket-hid-a-close.md)
- [One seed, two runs](simulator-determinism.md)
- [What the simulator found](simulator-findings.md)
- [CPU time and link queues in the simulator](simulator-physics.md)
- [Why redirected hosts missed their windows](slow-coordinators.md)
- [Evicting a slow server](slow-server-eviction.md)
- [Several slow servers at once](slow-server-leaves.md)
- [Two thresholds of slow servers that a change of timing exposed](slow-server-thresholds.md)
- [The slow third on real processes](slow-third-on-processes.md)
- [A slow third of the servers](slow-third.md)
- [The control plane of snapshots](snapshot-catalog.md)
- [Layers on the servers: the port from the archive](snapshot-port-servers.md)
- [Porting the control plane of snapshots](snapshot-port.md)
- [Releasing snapshots](snapshot-release.md)
- [Speed after the new rate control](speed-after-rate-control.md)
- [The figures that the manual had for 0.3.0](speed-of-0.3.0.md)
- [Stalls of many writers on unequal servers](stalls-on-unequal-servers.md)
- [The store's index and its restart time](store-index-and-restart.md)
- [Store layout: log, copy-on-write, or both](store-layout.md)
- [A store's pool and server](store-owner.md)
- [The store's CPU time per write](store-write-cpu.md)
- [Tests that depended on the random stream](stream-dependent-tests.md)
- [Merging a former member with its successor](successor-merge.md)
- [One surplus budget per bottleneck](surplus-budget.md)
- [Grants of the surplus](surplus-grants.md)
- [The duration of `./run test`](test-duration.md)
- [Our own TLS record layer on intel-ipsec-mb](tls-record-layer.md)
- [Detecting unmet reservations](unmet-detection.md)
- [Clients that do not read their replies](unread-replies.md)
- [An unusable host state file](unwritable-host-state.md)
- [A vhost-user-blk client for the load generator and the audit](vhost-user-client.md)
- [vhost-user-blk](vhost-user.md)
- [A kernel timer that stays armed across waits](wake-timer.md)
- [Where the time goes at full size](where-the-time-goes.md)
- [Why a write cost a server more than in 0.2.1](write-regression.md)
- [Zipf writers beside slow devices, on idle cores](zipf-writers-beside-slow-devices.md)

## Reviews and test runs

- [An audit that shares nothing with the system](audit.md)
- [Baseline](baseline.md)
- [Cases without a fix](cases-without-a-fix.md)
- [Earlier runs on many machines](earlier-runs-on-many-machines.md)
- [Exceptions to the promises, and contradictions between the documents](exceptions-to-the-promises.md)
- [Independent records of 4777b554](independent-record-of-4777b554.md)
- [Independent records of 278259cf](independent-record-stage-1.md)
- [Independent runs after 3b422945](independent-runs-after-3b422945.md)
- [Independent runs against the features of 0.3.0](independent-runs-of-0.3.0.md)
- [Independent runs of 9fa143d9, the release candidate of 0.3.0](independent-runs-of-9fa143d9.md)
- [Verdicts on the faults that were known but not shown on processes](known-but-not-shown.md)
- [Causes of the open bugs that were found after the first list](open-finds.md)
- [Review of the checks that changed after d64d0fd](review-of-changed-checks.md)
- [Review of the tests that the fixes changed](review-of-changed-tests.md)
- [Review of the checks that changed after 0.3.0](review-of-checks-after-0.3.0.md)
- [Review of the checks and assumptions that changed after 3b422945](review-of-checks-after-3b422945.md)
- [Review of the checks and promises that changed after 953cf9a1](review-of-checks-after-953cf9a1.md)
- [Review of the checks that changed after 6324e461](review-of-checks-after-6324e461.md)
- [Review of the checks that changed after f2b0da5](review-of-checks-in-0.3.0.md)
- [Review of the fixes for data loss and outages](review-of-safety-fixes.md)
- [Review of the assumptions that three fixes added to the fault model](review-of-the-fault-model.md)
- [Review of the fixes of lost data and wrong answers in 0.3.0](review-of-the-fixes-of-0.3.0.md)
- [Review of the recorder's check of freed space](review-of-the-freed-space-check.md)
- [Review of two changed checks of the recorder](review-of-the-recorder-checks.md)
- [Review of the code against its specifications](review.md)
- [Runs on separate machines](scale-runs.md)
- [What the scenarios found on running processes](scenario-runs.md)

## Bugs

The [known issues](../docs/known-issues.md) list those that are open.

### STALE: outdated copies and rolled-back stores

- [STALE-1: A recent image passed as current and erased its partner's writes](STALE-1-recent-image-passes.md)
- [STALE-2: An image of an abandoned history passed as current](STALE-2-abandoned-history-passes.md)
- [STALE-3: A server without etcd hid every rollback](STALE-3-server-without-etcd.md)
- [STALE-4: A refused image passed at its next start](STALE-4-refused-image-passes.md)
- [STALE-5: An abandonment changed a sector that had been read](STALE-5-abandon-changes-sector.md)
- [STALE-6: A second process on a shared volume damaged the log](STALE-6-shared-volume.md)
- [STALE-7: A pause that the clock missed extended a read lease](STALE-7-hidden-pause.md)
- [STALE-8: Two lost servers could not be abandoned](STALE-8-two-lost-servers.md)
- [STALE-9: Two processes of one server deposed each other](STALE-9-processes-depose-each-other.md)
- [STALE-10: A write-zeroes after an abandonment did nothing](STALE-10-zeroes-skipped-after-abandon.md)
- [STALE-11: `abandon` undoes an acknowledged write-zeroes](STALE-11-abandon-undoes-zeroes.md)
- [STALE-12: After an accepted loss, an old copy replaced acknowledged zeros](STALE-12-old-copy-replaces-zeros.md)
- [STALE-13: A restored write replaced a later trim or write-zeroes](STALE-13-restored-write-replaces-zeros.md)
- [STALE-14: A second process left a current store marked as outdated](STALE-14-second-process-outdates-store.md)
- [STALE-15: After an accepted loss, a merge with an old copy replaced zeros](STALE-15-merge-with-old-copy.md)
- [STALE-16: After an upgrade, an old copy replaced the zeros that followed an accepted loss](STALE-16-upgrade-forgets-loss.md)
- [STALE-17: After an accepted loss, a merge with an old copy filled holes](STALE-17-old-copy-fills-holes.md)
- [STALE-18: a merge served a rolled-back store although the current copy was running](STALE-18-merge-overtakes-a-running-copy.md)
- [STALE-19: The host that got the acknowledgement read older data after a rollback](STALE-19-host-replays-recent-writes.md)
- [STALE-20: After a loss that 0.2.0 accepted, an old copy replaced acknowledged zeros](STALE-20-old-copy-after-unrecorded-loss.md)
- [STALE-21: The replay log ended with the agent or the attachment](STALE-21-replay-log-ends-with-agent.md)
- [STALE-22: The replay log ended with the leading manager, and in four other ways](STALE-22-replay-log-ends-with-leader.md)
- [STALE-23: A host that kept its power lost writes from its replay log](STALE-23-replay-log-losses.md)
- [STALE-24: a partial fix that broke two rate tests](STALE-24-partial-fix-not-landed.md)
- [STALE-24: An idle host did not notice that an earlier write was at risk](STALE-24-unnoticed-failure-of-an-earlier-write.md)
- [STALE-26: Nothing saved the replay log of a stalled agent](STALE-26-replay-log-of-a-stalled-agent.md)
- [STALE-27: A restarted host read without the log that etcd had for it](STALE-27-stored-log-without-a-manager.md)
- [STALE-28: A host without a state file and a manager lost its replay log](STALE-28-log-without-state-file-or-manager.md)
- [STALE-29: A wiped or removed partner ended the wait for a dropped write](STALE-29-dropped-write-of-a-lost-partner.md)
- [STALE-30: A snapshot read older data from a rolled-back former member](STALE-30-snapshot-beside-former-member.md)
- [STALE-31: A write was not at risk while its other server ran](STALE-31-write-not-at-risk-beside-its-partner.md)
- [STALE-32: A late partner discarded an acknowledged write that nobody had read (partly fixed)](STALE-32-write-in-doubt-on-a-late-partner.md)
- [STALE-33: A write is lost after a rollback that no running node can notice (open)](STALE-33-undetectable-rollback.md)
- [STALE-35: the handover window dropped an honest host's log](STALE-35-closed-handover-window.md)
- [STALE-36: Servers skipped an honest replay in a sealed layer](STALE-36-replay-skipped-in-sealed-layer.md)
- [STALE-37 and STALE-38: a late replay log protected only the disk's next owner](STALE-37-late-replay-log.md)
- [STALE-39: An unacknowledged write appeared after a snapshot that lacks it](STALE-39-late-write-after-a-snapshot.md)
- [A server's map change could replace a restored map](STALE-map-revision-repeats.md)

### REPAIR: damaged data and its repair

- [One lost page erased a commit](REPAIR-1-lost-commit-page.md)
- [The only intact copy was dropped](REPAIR-2-intact-copy-dropped.md)
- [REPAIR-3: A transient checksum mismatch destroyed a last copy](REPAIR-3-transient-mismatch.md)
- [REPAIR-4: One waiting write kept all later ones in doubt](REPAIR-4-pinned-watermark.md)
- [REPAIR-5: a damaged last commit read as old data](REPAIR-5-damaged-last-commit.md)
- [REPAIR-6: Lost ranges filled the repair queue](REPAIR-6-full-repair-queue.md)
- [REPAIR-7: a rollback to d64d0fd lost the sector of a torn write](REPAIR-7-rollback-with-torn-write.md)
- [REPAIR-8: Reads failed while their repair was queued](REPAIR-8-read-fails-during-repair.md)
- [REPAIR-9: a slow media error evicted a last copy repeatedly](REPAIR-9-slow-media-error.md)
- [REPAIR-10: a torn write waited for its dead partner](REPAIR-10-torn-write-waits.md)
- [REPAIR-11: A scrub took several periods under load](REPAIR-11-late-scrub.md)
- [REPAIR-12: a write that was torn on every server of a merge](REPAIR-12-torn-write-in-merge.md)
- [REPAIR-13: an unreadable write in doubt was never repaired](REPAIR-13-skipped-in-doubt-repair.md)
- [REPAIR-14: compaction discarded unreadable blocks](REPAIR-14-compaction-discards-block.md)
- [REPAIR-15: the scrub ignored the log](REPAIR-15-log-not-scrubbed.md)
- [REPAIR-16: A new leader removed the only intact copy](REPAIR-16-removal-before-reports.md)
- [REPAIR-17: The documented repair of a log's end lacked a step](REPAIR-17-repair-of-log-end.md)
- [REPAIR-18: Recovery discarded a complete commit, and returned to overwritten blocks](REPAIR-18-complete-commit-discarded.md)
- [REPAIR-19: the retry of a torn write was acknowledged with one copy](REPAIR-19-retry-of-a-torn-write.md)
- [REPAIR-20: a remembered read error failed the reads of an intact last copy](REPAIR-20-remembered-error.md)
- [REPAIR-22: the XOR of three index pages passed for a fourth](REPAIR-22-xor-of-index-pages.md)
- [REPAIR-23: Beyond the room for retained versions, one damaged copy cost a sector](REPAIR-23-dropped-retained-versions.md)
- [REPAIR-26: A crashed host limited other hosts' disks to 15 writes/s](REPAIR-26-backoff-of-the-oldest-write.md)
- [Seed 118932: the check for two copies missed a lost marker](REPAIR-holder-check.md)

### FAIL: failure detection and failover

- [FAIL-1: Copies shared a rack or machine without a report](FAIL-1-colocated-copies.md)
- [FAIL-2: an isolated rack or server evicts the healthy ones](FAIL-2-isolated-side-evicts.md)
- [FAIL-3: a one-way partition blocks reads](FAIL-3-one-way-partition.md)
- [FAIL-4: stuck devices or an MTU mismatch of one machine of two](FAIL-4-two-machines.md)
- [FAIL-5: an MTU mismatch on one network blocks failover](FAIL-5-mtu-of-one-network.md)
- [FAIL-6: the pool waits for the server that stopped last](FAIL-6-last-running-server.md)
- [FAIL-7: a disputed sector or a second merge waits for one server](FAIL-7-second-merge.md)
- [FAIL-8: an MTU mismatch on one rack's uplink evicted the healthy rack](FAIL-8-mtu-of-a-rack.md)
- [FAIL-9: a rack behind a firewall that sends resets evicted the healthy rack](FAIL-9-firewall-resets.md)
- [FAIL-10: a read that hung on a last full copy prevented the merge](FAIL-10-hanging-read-of-last-copy.md)
- [FAIL-12: an MTU mismatch on the uplink of a larger rack evicted healthy servers](FAIL-12-mtu-of-a-large-rack.md)
- [FAIL-13: a last full copy that dropped requests was not evicted](FAIL-13-last-copy-drops-requests.md)
- [FAIL-14: a read of a disputed sector blocked the write that would end the dispute](FAIL-14-write-behind-stalled-read.md)
- [FAIL-15: one machine of two that could not open connections evicted the other](FAIL-15-tied-votes.md)
- [FAIL-16: a limited disk stalls if its agent loses its state file repeatedly (open)](FAIL-16-repeated-loss-of-agent-state.md)
- [FAIL-18: a large read of disputed sectors blocked its whole disk](FAIL-18-disputed-read-fills-window.md)
- [FAIL-19: a limited disk waited 12 s after a pool restart without one server and its host](FAIL-19-limit-wait-after-start-timeout.md)
- [FAIL-20: servers on an overloaded core keep evicting each other (open)](FAIL-20-overloaded-servers.md)
- [FAIL-21: a late server delayed a limited disk's wait](FAIL-21-late-server.md)
- [FAIL-22 and FAIL-23: without most hosts, a rack's MTU fault evicted the wrong servers or none](FAIL-22-failed-hosts-and-large-echoes.md)
- [FAIL-26: a rack that reaches most hosts evicts one that reaches all](FAIL-26-rack-with-most-hosts.md)
- [FAIL-28: a merge waits for its arbiter, which waits for the merge](FAIL-28-arbiter-waits-for-its-merge.md)
- [FAIL-29: two of four servers that dropped requests were not evicted](FAIL-29-half-of-the-pool-drops-requests.md)
- [FAIL-33: three seeds of 0.3.0 (open)](FAIL-33-three-seeds.md)
- [FAIL-39: a read that waited for an unfenced group blocked a write to an available one](FAIL-39-unfenced-read-blocks-write.md)
- [FAIL-40: Beside a failed server, a planned restart started a rebuild](FAIL-40-restart-beside-failed-server.md)
- [FAIL-41: a queued request waits for over 10 s (open)](FAIL-41-queued-large-writes.md)
- [FAIL-42: A large write-zeroes waited while reads waited for a dropped write](FAIL-42-zeroing-waits-for-dropped-writes.md)
- [FAIL-43: A refused replay made groups depend on a server that was cut off](FAIL-43-refused-replay-activates-epoch.md)

### ROUTE: routes between hosts and servers

- [ROUTE-1: relay to wrong server](ROUTE-1-relay-to-wrong-server.md)
- [ROUTE-2: server not yet added](ROUTE-2-server-not-yet-added.md)
- [ROUTE-3: restart after replacement](ROUTE-3-restart-after-replacement.md)
- [ROUTE-4: large packets](ROUTE-4-large-packets.md)
- [ROUTE-5: dead relay network](ROUTE-5-dead-relay-network.md)
- [ROUTE-6: silent name server](ROUTE-6-silent-name-server.md)
- [ROUTE-7: removed servers](ROUTE-7-removed-servers.md)
- [ROUTE-8: a name's first address hid the others](ROUTE-8-several-addresses.md)

### MOVE: attachment, fencing and live migration

- [MOVE-1: a migration's source overwrites the destination](MOVE-1-source-overwrites.md)
- [MOVE-2: a forced attachment to the owner fences nobody](MOVE-2-forced-attachment.md)
- [MOVE-3: one write is applied twice](MOVE-3-repeated-write.md)
- [MOVE-4: a dead client's write runs later](MOVE-4-dead-client.md)
- [MOVE-5: two hosts fence each other without end](MOVE-5-ownership-livelock.md)
- [MOVE-6: the running VM gets `EIO` in a migration](MOVE-6-fenced-source.md)
- [MOVE-7: a migrating VM has no I/O without a manager](MOVE-7-migration-without-manager.md)
- [MOVE-8: a detachment without force takes a running VM's disk](MOVE-8-detach-of-running-vm.md)
- [MOVE-9: a repeated attachment disconnects a running VM](MOVE-9-deleted-socket-directory.md)
- [MOVE-10: `attach --migrate` prints an ended socket](MOVE-10-ended-socket.md)
- [MOVE-11: a detachment takes the disk of an idle NBD guest](MOVE-11-idle-nbd-guest.md)
- [MOVE-12: bulk creations stall a migrated VM](MOVE-12-bulk-creation.md)
- [MOVE-13: a VM that migrates back gets `EPERM`](MOVE-13-return-migration.md)
- [MOVE-14: a change of the leading manager fails a running VM's writes](MOVE-14-repeated-revocation.md)
- [MOVE-15: pauses of both agents stall a migrating, limited disk](MOVE-15-late-release.md)
- [MOVE-16: a reader hangs on a migration's source that runs 88abd4d](MOVE-16-reader-on-older-source.md)
- [MOVE-17: a leader of 88abd4d between two newer ones fails a former source's writes](MOVE-17-older-leader.md)
- [MOVE-18: a migrating disk waited twice for its limit](MOVE-18-two-waits-of-a-limit.md)
- [MOVE-19: a deposed VM's write revoked the running VM's write access](MOVE-19-request-of-an-ended-export.md)
- [MOVE-20: a migrating disk of an aggregated policy drained at its idle share](MOVE-20-drain-at-idle-share.md)
- [MOVE-21: a new leader left a draining source its idle share](MOVE-21-drain-under-a-new-leader.md)
- [MOVE-22: after a late release, the next change of owner waited 6 s](MOVE-22-late-release-is-not-passed-on.md)
- [MOVE-23: two changes of owner without a release stall a limited disk (open)](MOVE-23-unwritable-state-chains-waits.md)
- [MOVE-24: a write succeeded after a forced detachment had returned](MOVE-24-write-after-forced-detachment.md)
- [MOVE-25: An outdated renewal failed a migrating disk's writes](MOVE-25-outdated-renewal.md)
- [MOVE-26: a restarted source repeated a write over the destination's](MOVE-26-repeated-write-after-migration.md)
- [MOVE-28: a short ownership lost its predecessor's release](MOVE-28-release-before-the-fences.md)
- [MOVE-29: a write that waited in a ring during a migration took effect twice](MOVE-29-queued-write-applies-twice.md)
- [MOVE-30: a migration's destination repeated a write over a later one](MOVE-30-start-marks.md)
- [MOVE-31: an NBD resend replaced the write of an aborted migration's destination](MOVE-31-resend-after-aborted-migration.md)
- [MOVE-32: a write that a second agent process had fenced ran again](MOVE-32-write-of-replaced-agent.md)
- [MOVE-33: a sector returned to an older value on a migration's destination](MOVE-33-stalled-read-hides-run.md)
- [MOVE-37: an agent of 0.3.0 kept the flag of complete marks](MOVE-37-stale-ring-state.md)

### AGENT: the host agent's state

- [AGENT-1: a resized disk shrinks after a restart](AGENT-1-disk-shrinks.md)
- [AGENT-2: a damaged or hanging state file stops the agent](AGENT-2-damaged-or-hanging-file.md)
- [AGENT-3: a returning server fences the only owner](AGENT-3-forgotten-counter.md)
- [AGENT-4: an agent that could not save restarts with an old limit](AGENT-4-unsaved-state.md)
- [AGENT-5: a limited disk hung after a restart with a hanging state file](AGENT-5-lost-save-of-the-lead.md)
- [AGENT-6: the end of a migration failed the owner's writes](AGENT-6-revocation-overtakes-a-renewal.md)

### VM: NBD, vhost-user and libvirt

- [VM-1: a fenced domain got a disk again](VM-1-fenced-domain-returns.md)
- [VM-2: the hook started a second guest](VM-2-second-guest.md)
- [VM-3: a resent NBD write replaced a later one](VM-3-resent-write.md)
- [VM-4: a crashed client's write appeared late](VM-4-late-write.md)
- [VM-5: a fenced VM reconnected to NAME.sock](VM-5-legacy-socket.md)
- [VM-6: an evicted vhost-user client crashed the agent](VM-6-evicted-client.md)
- [VM-7: an agent's restart hung a stopped device](VM-7-restart-while-stopped.md)
- [VM-8: a full pool stopped a guest's other requests](VM-8-full-pool-guest.md)
- [VM-9: a save around an agent's restart lost the VM](VM-9-save-around-restart.md)
- [VM-10: slow requests froze a pause or a migration](VM-10-slow-stop.md)
- [VM-11: zeros with NO_HOLE free their range (open)](VM-11-no-hole.md)
- [VM-12: a start hung on a rebooted, fenced host](VM-12-start-on-fenced-host.md)
- [VM-13: a resize does not reach a saved guest (open)](VM-13-resize-while-saved.md)
- [VM-14: the hook left an attachment or a claim](VM-14-hook-leftovers.md)
- [VM-15: closed connections and small replies exceeded their bounds](VM-15-closed-connections.md)
- [VM-16: the hook started a domain before finalize](VM-16-start-before-finalize.md)
- [VM-17: a guest that waited for space was idle](VM-17-waiting-guest-idle.md)
- [VM-18: a limited guest waited for a backup's queue](VM-18-backup-delays-guest.md)
- [VM-19: a domain that has waited for its agent needs a manager](VM-19-hook-needs-manager.md)
- [VM-20: no domain starts after a host's sockets were deleted](VM-20-deleted-export-list.md)
- [VM-21: a limited guest's discards stalled its reads](VM-21-discards-delay-reads.md)
- [VM-22: an unrelated definition failed a migration](VM-22-other-definition.md)
- [VM-23 and VM-24: write-zeroes cost by length, filled pools and stalled reads](VM-23-and-24-allocated-zeros.md)
- [VM-25: a backup locks a VM out after an agent's restart](VM-25-backup-locks-out-guest.md)
- [VM-26: resends in the opposite order undid a later write](VM-26-reordered-resends.md)
- [VM-27: the image of a fenced VM is restored on another host](VM-27-fenced-image-on-another-host.md)
- [VM-28: the hook accepts a reconnect timeout of 0](VM-28-zero-reconnect-timeout.md)
- [VM-29: `wait_seconds` omitted the wait for overlapping writes](VM-29-wait-of-overlapping-writes.md)
- [VM-30: a second connection saw a resent NBD write twice](VM-30-resend-equals-new-write.md)
- [VM-33: a migrating guest had no I/O after a restart of the source's agent](VM-33-connection-transfer.md)
- [VM-34: A migration just after an agent's restart corrupted guest memory](VM-34-lost-dirty-log.md)
- [VM-35: the hook refuses the restore of a domain that was never fenced](VM-35-unfenced-saved-domain.md)
- [VM-37: A guest hangs if it migrates just after its agent's upgrade](VM-37-migration-after-upgrade.md)
- [VM-38: a read of a range that was being discarded stopped a limited guest](VM-38-read-of-discarded-range.md)
- [VM-39: after an agent's restart, a second writer gets the disk of an idle NBD guest](VM-39-idle-nbd-writer.md)
- [VM-40: a migrating guest has no I/O after a second restart of the source's agent](VM-40-dirty-log-holes.md)
- [VM-41: a domain that stopped just after etcd lost its quorum did not start again](VM-41-detachment-without-quorum.md)
- [VM-42: a restarted agent gave the disk of a guest that it had no record of to a second writer](VM-42-unrecorded-guest.md)
- [VM-43: a crash within a completion broke the queue of a saved or migrated guest](VM-43-crash-in-a-completion.md)
- [VM-44: a vhost-user read passed a write that waited for another](VM-44-read-passes-blocked-write.md)
- [VM-45: a rollback under systemd ended the socket holder](VM-45-rollback-ends-holder.md)
- [VM-46: a domain that started during an agent's restart got the disk of a running vhost-user VM](VM-46-reconnecting-vhost-user-guest.md)
- [VM-47: in a full pool, a read of a range that was being discarded stopped a limited guest](VM-47-discard-in-a-full-pool.md)
- [VM-48 and VM-50: the hook's check for another guest was in the wrong order](VM-48-check-before-the-attachment.md)
- [VM-49: an upgraded agent keeps a disk for a client that had ended before](VM-49-ended-client.md)
- [VM-51: the stops of a VM's disks added up](VM-51-stops-add-up.md)
- [VM-52: a leader that hung blocked `flowdisk-watch`](VM-52-blocked-watcher.md)
- [VM-53: after a pause, one waiting request stopped a vhost-user disk](VM-53-returned-requests.md)
- [VM-54, VM-57: reconnections that the agent cannot attribute](VM-54-ambiguous-reconnections.md)
- [VM-54: a restart of the agent returned a lost write access](VM-54-write-access.md)
- [VM-55, VM-56: vhost-user's size limits kept guests from booting](VM-55-driver-limits.md)
- [VM-58: a repeated read returned a write that had no reply](VM-58-overtaken-read.md)
- [VM-59: NBD clients whose process the agent cannot identify](VM-59-unidentified-clients.md)
- [VM-61: a socket holder that had ended was never replaced](VM-61-holder-is-never-replaced.md)
- [VM-62: a migration corrupts guest memory if the agent and its holder end together](VM-62-migration-without-dirty-log.md)
- [VM-63: a fenced VM's saved image ran on its successor's data](VM-63-fenced-image.md)
- [VM-64: a former writer regained its write access](VM-64-former-writer-regains-access.md)
- [VM-67: a write overtook a part of a read above 32 MiB](VM-67-write-overtakes-large-read.md)
- [VM-68: writes before `NBD_CMD_DISC` were dropped if the client closed at once](VM-68-writes-before-disconnect.md)
- [VM-70: after a pause, a read returned a later write of its queue](VM-70-write-passes-returned-read.md)
- [VM-73: the refusal of VM-62 hit an intact guest](VM-73-cancelled-migration.md)
- [VM-75: a restart after an unplug revoked an NBD client's write access](VM-75-restart-after-an-unplug.md)

### LIMIT: limits

- [LIMIT-1: unread replies](LIMIT-1-unread-replies.md)
- [LIMIT-2: a large request under a varying share](LIMIT-2-varying-share.md)
- [LIMIT-3: a policy change that a silent host misses](LIMIT-3-silent-host.md)
- [LIMIT-4: repeated waits](LIMIT-4-repeated-waits.md)
- [LIMIT-5: an aggregated limit is exceeded](LIMIT-5-aggregated-excess.md)
- [LIMIT-6: forgotten charges](LIMIT-6-forgotten-charges.md)
- [LIMIT-7: shares withhold a reservation](LIMIT-7-withheld-reservation.md)
- [LIMIT-8: a block status delays write-zeroes](LIMIT-8-range-requests.md)
- [LIMIT-9: the queue of one limited disk stalled the other disks of its host](LIMIT-9-queue-scans.md)
- [LIMIT-10: a paused writer blocked a reader](LIMIT-10-paused-writer.md)
- [LIMIT-12: a disk whose reply waits loses its share](LIMIT-12-waiting-reply.md)
- [LIMIT-13: a backup with one read in flight took 99% of a disk's limit](LIMIT-13-synchronous-backup.md)
- [LIMIT-14: a nearly idle connection starved another one's large request](LIMIT-14-large-request-starvation.md)
- [LIMIT-15: a disk that was deleted just after its detachment kept its aggregated share for 10 s](LIMIT-15-deleted-disk-share.md)
- [LIMIT-16: a disk did not get its own unconfirmed share back](LIMIT-16-unconfirmed-share.md)
- [LIMIT-17: a disk that left an aggregated policy freed its share too early](LIMIT-17-departed-share.md)
- [LIMIT-18: a returning server stopped a limited disk for 5 s](LIMIT-18-returning-server-restarts-the-wait.md)
- [LIMIT-24: a rollback, a snapshot's new attachment or a change of policy forgets the limit's window](LIMIT-24-commands-forget-the-window.md)
- [LIMIT-27: signed rates outlast a lower limit that only an agent of 0.3.0 has (open)](LIMIT-27-signed-rates-in-a-mixed-pool.md)

### QOS: reservations

- [QOS-1: silent misses](QOS-1-silent-misses.md)
- [QOS-2: a slow server stays during a rebuild](QOS-2-slow-server-during-a-rebuild.md)
- [QOS-3: overdue requests exceed the surplus](QOS-3-overdue-requests-beyond-the-surplus.md)
- [QOS-4: a deep queue in one group takes the other reservations](QOS-4-deep-queue-in-one-group.md)
- [QOS-5: on devices with slow writes, backups break the reservations of readers](QOS-5-slow-writes.md)
- [QOS-6: measuring a link as a device is measured (open)](QOS-6-capacity-of-links.md)
- [QOS-7: a slow server returns too late, or too often](QOS-7-return-of-a-slow-server.md)
- [QOS-8: a server that freezes in a cycle is not evicted](QOS-8-server-that-freezes-in-a-cycle.md)
- [QOS-10: one incident displaces the other events](QOS-10-displaced-events.md)
- [QOS-11: a device at 42% is not evicted (partly fixed)](QOS-11-device-that-throttles-its-peers.md)
- [QOS-12 to QOS-16: bounds that depend on the seed](QOS-12-to-16-bounds-that-depend-on-the-seed.md)
- [QOS-19: reservations were missed when 400 hosts started a storm](QOS-19-storm-onset-of-400-hosts.md)
- [QOS-25: an event without a miss (open)](QOS-25-event-without-a-miss.md)
- [QOS-26: padding reads in a full pool broke reservations](QOS-26-padding-reads.md)
- [QOS-27: disks with overlapping requests missed their reservations](QOS-27-reservations-of-overlapping-requests.md)
- [QOS-28: misses on a saturated host have no event](QOS-28-unreported-misses-on-a-saturated-host.md)
- [QOS-29: windows miss after the eviction of a slow server](QOS-29-misses-after-an-eviction.md)
- [QOS-31: a low first estimate of a device stays](QOS-31-low-first-estimate.md)
- [QOS-32: an idle server with a very slow CPU is evicted beside a hot disk (open)](QOS-32-idle-server-looks-late.md)
- [QOS-34: hot blocks wait for one commit after another](QOS-34-late-server-and-hot-blocks.md)
- [QOS-40: an agent's outage had no event](QOS-40-late-resends.md)
- [QOS-50: a late leave after irregular pauses](QOS-50-irregular-pauses.md)
- [QOS-51: a disk with a backlog stayed last at the devices](QOS-51-backlog-in-a-full-pool.md)
- [QOS-52: a disk that pauses misses its aggregated reservation, and nothing reports it](QOS-52-share-after-a-pause.md)
- [QOS-53: 400 greedy disks on one host cut its reserved disk to 0 IOPS](QOS-53-storm-on-one-host.md)
- [QOS-55: a device with writes of 60 ms keeps its groups](QOS-55-device-with-slow-writes.md)
- [QOS-60: the main job misses windows on starved machines (open)](QOS-60-starved-hosts.md)
- [QOS-62: a storm's onset can take the p99 beyond its goal (open)](QOS-62-onset-of-a-storm.md)
- [QOS-63: a server's batches halved an unreserved writer at depth 1](QOS-63-batches-in-servers.md)
- [QOS-64: leaves take more capacity than the reservations allow, and stay](QOS-64-leaves-exceed-capacity.md)
- [QOS-65: four far too slow servers stall a loaded pool (open)](QOS-65-far-too-slow-servers.md)
- [QOS-66: the new leaves meet fewer windows in `slow-third.toml` (open)](QOS-66-slow-third-on-processes.md)

### SPACE: space

- [SPACE-1: needless purges](SPACE-1-needless-purges.md)
- [SPACE-2: unusable capacity lowered the data limit](SPACE-2-unusable-capacity.md)
- [SPACE-3: the index exhausted the memory](SPACE-3-index-memory.md)
- [SPACE-4: a sparse device on a full file system](SPACE-4-sparse-device.md)
- [SPACE-5: a thread limit or ENOMEM ended a node](SPACE-5-thread-limit.md)
- [SPACE-6: a returning server looked empty](SPACE-6-returning-server.md)
- [SPACE-7: the upgrade of a well-filled 6332a21 pool](SPACE-7-upgrade-of-filled-pool.md)
- [SPACE-8: small overwrites stall a full pool (open in format 1)](SPACE-8-small-overwrites.md)
- [SPACE-9: the drain of a stopped server](SPACE-9-drain-of-stopped-server.md)
- [SPACE-10: a drain or an addition made the pool full](SPACE-10-change-fills-pool.md)
- [SPACE-11: the drain's check ignored failure domains](SPACE-11-drain-ignores-domains.md)
- [SPACE-12: a purge for an estimated data limit](SPACE-12-purge-for-estimated-limit.md)
- [SPACE-13: a change of the servers fills the pool](SPACE-13-server-change-fills-pool.md)
- [SPACE-14: a writable prefix without room for the stored data](SPACE-14-prefix-below-stored-data.md)
- [SPACE-15: a smaller added server gave `ENOSPC`](SPACE-15-smaller-added-server.md)
- [SPACE-16: reads waited for a full substitute](SPACE-16-repair-on-full-substitute.md)
- [SPACE-19: a restart while larger servers were down gave `ENOSPC`](SPACE-19-estimated-limit.md)
- [SPACE-20: A trim of holes filled the pool](SPACE-20-trims-of-holes.md)
- [SPACE-21: Scattered trims of holes filled the pool](SPACE-21-scattered-trims.md)
- [SPACE-22: The outdated data of a returning server purged deleted disks](SPACE-22-purge-for-outdated-copy.md)
- [SPACE-23: Overwrites that waited for space blocked their disk's reads and trims](SPACE-23-waiting-writes-fill-window.md)
- [SPACE-24 and SPACE-25: A lost server's copies overfilled their substitutes](SPACE-24-and-25-full-substitutes.md)
- [SPACE-27: Requests to an unavailable group blocked their disk's other groups](SPACE-27-unavailable-group-fills-window.md)
- [SPACE-28: Scattered trims filled a backfilling server](SPACE-28-backfill-tombstones.md)
- [SPACE-29: A restart forgot the deferred merges of tombstones](SPACE-29-forgotten-merges.md)
- [SPACE-30: A small substitute stayed full beside a server with room](SPACE-30-small-substitute.md)
- [SPACE-31: Requests that waited for space stopped a limited guest](SPACE-31-limited-guest-stops.md)
- [SPACE-32: a returning server gave its group to a holder without room](SPACE-32-returned-group-overfills-its-holder.md)
- [SPACE-33: a checkpoint stalled all disks (partly fixed)](SPACE-33-checkpoint-stall.md)
- [SPACE-34: A server with less memory made the pool full](SPACE-34-server-with-less-memory.md)
- [SPACE-35: A returning server refused new data](SPACE-35-outdated-copies-refuse-data.md)
- [SPACE-36: The purger asked only the last full server](SPACE-36-purger-asks-one-server.md)
- [SPACE-37: Overwrites during a checkpoint deadlocked a store](SPACE-37-pinned-garbage.md)
- [SPACE-39 and SPACE-40: A move within a machine leaves both copies there (one is open)](SPACE-39-move-within-a-machine.md)
- [SPACE-41: the rollback of a disk with reserved space purged deleted disks](SPACE-41-rollback-purges-deleted-disks.md)
- [SPACE-43: a rollback enlarged reserved space without admission](SPACE-43-rollback-grows-reservation.md)
- [SPACE-48: the zeros ahead of the log filled a small file system](SPACE-48-zeros-beyond-the-prefix.md)

### GROW: growth

- [GROW-3: a server's start read every revocation again](GROW-3-start-after-purges.md)
- [GROW-10: a snapshot of many disks stalls a migrating VM](GROW-10-bulk-snapshot-stalls-migration.md)
- [GROW-13: compaction delayed a store's migration until writes waited](GROW-13-compaction-delays-a-migration.md)

### RESTORE: metadata restore

- [RESTORE-1: A restore used an older map](RESTORE-1-older-saved-map.md)
- [RESTORE-2: A running VM's disk was deleted or taken](RESTORE-2-unreported-owner.md)
- [RESTORE-3: A domain started on a deleted disk of the same name](RESTORE-3-reused-name.md)
- [RESTORE-4: Purges and detachments were forgotten](RESTORE-4-forgotten-revocations.md)
- [RESTORE-5: Two lost servers gave stale reads silently](RESTORE-5-several-lost-servers.md)
- [RESTORE-6: A paused leader took over the restored etcd](RESTORE-6-paused-leader.md)
- [RESTORE-7: A restore disconnected running VMs](RESTORE-7-ended-exports.md)
- [RESTORE-8: A later restore lowered the epochs](RESTORE-8-lowered-epochs.md)
- [RESTORE-9: a manager of 6332a21 ends an upgraded host's exports](RESTORE-9-old-manager-ends-exports.md)
- [RESTORE-10: A restore missed a server with a new address](RESTORE-10-changed-address.md)
- [RESTORE-11: orphans vanish after devices are replaced](RESTORE-11-vanishing-orphans.md)
- [RESTORE-12: a name attaches the disk that had it at the backup](RESTORE-12-released-name.md)
- [RESTORE-13: `--force` overlooks a host that has not reported](RESTORE-13-force-ignores-unreported-owner.md)
- [RESTORE-14: a restore disconnects a migrating VM](RESTORE-14-migration-in-progress.md)
- [RESTORE-15: a recovered disk is taken for a deleted one](RESTORE-15-recovered-disk-refused.md)
- [RESTORE-16: a returning host revives a purged disk](RESTORE-16-returning-host-revives-disk.md)
- [RESTORE-17: the first migration after a restore waits](RESTORE-17-first-migration-waits.md)
- [RESTORE-18: a deleted disk is attached during the first scan](RESTORE-18-attachment-during-scan.md)
- [RESTORE-19: a disk that was purged before its first attachment returns](RESTORE-19-purged-unused-disk.md)
- [RESTORE-20: a purged disk returns as an orphan](RESTORE-20-purged-orphan.md)
- [RESTORE-21: a forced attachment after a restore never completes](RESTORE-21-release-never-ends.md)
- [RESTORE-22: A restore ends a migration whose standby host has lost its state file](RESTORE-22-standby-without-state-file.md)
- [RESTORE-23: a forced attachment after a restore loses a resize](RESTORE-23-forced-step-loses-resize.md)
- [RESTORE-24 and RESTORE-26: a recovered orphan forgets its history](RESTORE-24-recovered-orphan.md)
- [RESTORE-27: a recovered orphan ignores a host that has not reported](RESTORE-27-owner-of-an-orphan.md)
- [RESTORE-28: a restore made a share of an aggregated limit permanent](RESTORE-28-aggregated-share.md)
- [RESTORE-29: a restore while a host was down gave a running disk 1 byte/s](RESTORE-29-outdated-shares.md)
- [RESTORE-30: a restore exceeded an aggregated limit beside a host without a manager](RESTORE-30-limit-after-restore.md)
- [RESTORE-32: an owner's late report undid the start or the end of a migration](RESTORE-32-late-owner-undoes-migration-step.md)
- [RESTORE-33: a late report revived a destination that was detached by force](RESTORE-33-late-report-revives-host.md)
- [RESTORE-34: a restore freed a share that a silent host had gained from a detached disk](RESTORE-34-freed-estimate.md)
- [RESTORE-35: a detached destination got its export back after a restore](RESTORE-35-detached-destination.md)
- [RESTORE-36: an attachment without force fenced a silent source after a restore](RESTORE-36-silent-source.md)
- [RESTORE-37: a forced detachment of the source after a restore ended the destination's export](RESTORE-37-unreported-destination.md)
- [RESTORE-38: a source that was detached before a restore wrote again](RESTORE-38-detached-standby-host.md)
- [RESTORE-39: a late report undid a detachment without force](RESTORE-39-detachment-without-export.md)
- [RESTORE-42: a restore truncates a snapshot from after a resize](RESTORE-42-truncated-snapshot.md)
- [RESTORE-43: after a restore, an export has another snapshot's data](RESTORE-43-reader-under-a-reused-name.md)
- [RESTORE-44, RESTORE-54, RESTORE-55: a restore loses the seal of an unused disk](RESTORE-44-seal-only-in-etcd.md)
- [RESTORE-45: a restore loses a clone that was never attached](RESTORE-45-lost-clone.md)
- [RESTORE-46: a second restore puts `recovered-ID` over another disk](RESTORE-46-name-collision.md)
- [RESTORE-47: A lost site that booted again wrote into the recovered pool](RESTORE-47-returning-site.md)
- [RESTORE-48: An etcd that returned to a snapshot ended exports and purged a live disk](RESTORE-48-outdated-etcd.md)
- [RESTORE-49: a scan's report is dropped behind 4 MiB of layer states](RESTORE-49-dropped-layer-states.md)
- [RESTORE-50: during a restore, thin disks take reserved space (open)](RESTORE-50-reserved-space-in-a-restore.md)
- [RESTORE-51: a restore ends a recovered disk's reservation](RESTORE-51-lost-reservation.md)
- [RESTORE-52, STALE-34: a clone lacks its farther ancestors](RESTORE-52-truncated-ancestors.md)
- [RESTORE-53: `orphan delete` destroys a clone before all scans](RESTORE-53-early-orphan-deletion.md)
- [RESTORE-57: A backup repeated a purge that an earlier restore had undone](RESTORE-57-replayed-purge.md)
- [RESTORE-58: A second restore truncated a disk that `orphan recover` had enlarged](RESTORE-58-truncated-orphan.md)
- [RESTORE-59: An agent of 0.3.0 took the attach epoch of a restore for a takeover](RESTORE-59-renewal-of-an-old-agent.md)
- [RESTORE-60 and RESTORE-61: a second restore and a returned disk with a clone](RESTORE-60-snapshot-of-a-returned-disk.md)
- [RESTORE-62 and ACCESS-14: A detachment before the servers' reports hid a fence](RESTORE-62-early-detachment.md)
- [RESTORE-63: A second restore truncated a size that the first had taken from the host](RESTORE-63-reported-resize.md)
- [RESTORE-64: A second restore deleted the snapshots of a returned disk (partly fixed)](RESTORE-64-snapshots-of-a-revived-disk.md)
- [RESTORE-65: stopping a VM takes 35 s after a restore without servers (open)](RESTORE-65-hook-waits-without-servers.md)

### SNAP: snapshots

- [SNAP-4: two hangs in a healed pool](SNAP-4-two-hangs.md)
- [SNAP-5: A failed export left its snapshot attached](SNAP-5-failed-export.md)
- [SNAP-6: The first owner of a disk with a snapshot waited as after a host's failure](SNAP-6-first-owner-waits.md)

### BACKUP: exports and imports

- [BACKUP-1: a failed import purges another disk of the same name](BACKUP-1-import-purges-other-disk.md)
- [BACKUP-2: a changed backing file passed the chain check](BACKUP-2-changed-backing-file.md)
- [BACKUP-3: a truncated qcow2 file imported as zeros](BACKUP-3-truncated-image.md)
- [BACKUP-4: exports succeeded beyond the chain that an import can open](BACKUP-4-chain-limits.md)
- [BACKUP-5: an export to a full file system lost its label](BACKUP-5-lost-label.md)
- [BACKUP-6: two exports to one path both succeeded](BACKUP-6-two-exports-to-one-path.md)
- [BACKUP-7: an image made the import copy local files](BACKUP-7-import-reads-local-files.md)
- [BACKUP-8: `nohup` did not protect a transfer](BACKUP-8-nohup.md)
- [BACKUP-9: the import of an allocated image stored its zeros](BACKUP-9-imported-zeros.md)
- [BACKUP-10: an import hid the reason of `qemu-nbd`](BACKUP-10-import-errors.md)
- [BACKUP-11: an incremental export read trimmed holes](BACKUP-11-trimmed-holes.md)
- [BACKUP-12: an export succeeds on a base that only an import finds changed (open)](BACKUP-12-unverified-base.md)

### ACCESS: what a key may do

- [ACCESS-1: A host that had lost a disk could still erase it](ACCESS-1-replay-log-of-a-former-owner.md)
- [ACCESS-2 (partly fixed): A disk's host could erase its snapshots, and other hosts' clones](ACCESS-2-replay-into-sealed-layer.md)
- [ACCESS-3: A snapshot's reader could make servers exit](ACCESS-3-replay-of-a-reader.md)
- [ACCESS-4: one frame took 1.2 GiB on a server](ACCESS-4-parsed-size.md)
- [ACCESS-5: a former member's host sets an aggregated limit for all others](ACCESS-5-forged-rates.md)
- [ACCESS-6: a hook key took back a disk that was detached by force](ACCESS-6-hook-retakes-disk.md)
- [ACCESS-7: A snapshot's detachment revoked no token](ACCESS-7-detached-snapshot-stays-readable.md)
- [ACCESS-8: Servers did not know a disk's size](ACCESS-8-writes-beyond-the-disk.md)
- [ACCESS-9: a hook key read any disk's record](ACCESS-9-hook-reads-record.md)
- [ACCESS-12: After a restore, a hook attached a disk that another host had used last](ACCESS-12-hook-after-restore.md)
- [ACCESS-13: During a restore, the hook of the backup's owner took the disk back](ACCESS-13-hook-of-the-backups-owner.md)

### WEB: the dashboard

- [WEB-1: the dashboard showed another disk](WEB-1-another-disk.md)
- [WEB-2: the dashboard found misses by name](WEB-2-misses-by-name.md)
- [WEB-3: the dashboard's tiles and badges misled](WEB-3-misleading-tiles.md)

### ADMIN: administration and security

- [ADMIN-1: two etcd clusters after a restore](ADMIN-1-two-etcd-clusters.md)
- [ADMIN-2: a device in the directory that a restore erases](ADMIN-2-device-in-erased-directory.md)
- [ADMIN-3: wrong answers from status](ADMIN-3-wrong-status.md)
- [ADMIN-4: a hook key took any disk](ADMIN-4-hook-key.md)
- [ADMIN-5: revoked keys that still worked](ADMIN-5-revoked-keys-in-etcd.md)
- [ADMIN-6: any process of the group took any disk](ADMIN-6-group-access.md)
- [ADMIN-7: steps and failed starts that ended the etcd quorum](ADMIN-7-lost-etcd-quorum.md)
- [ADMIN-8: steps for new addresses](ADMIN-8-new-addresses.md)
- [ADMIN-9: a foreign etcd.crt ended failover](ADMIN-9-foreign-etcd-certificate.md)
- [ADMIN-10: finalize beside an unknown host](ADMIN-10-unknown-host.md)
- [ADMIN-11: a leader that does not answer in a large pool](ADMIN-11-large-pools.md)
- [ADMIN-12: a missing event, a directory's mode and early readiness](ADMIN-12-small-operator-faults.md)
- [ADMIN-13: `CAN STOP` ignored space](ADMIN-13-can-stop-ignores-space.md)
- [ADMIN-14: printed steps without hooks and clients](ADMIN-14-steps-for-clients.md)
- [ADMIN-15: no admission warning from a recovery](ADMIN-15-recovery-warning.md)
- [ADMIN-16: no alert before a new leader's first scrape](ADMIN-16-alerts-of-a-new-leader.md)
- [ADMIN-17: two spellings of a failure domain](ADMIN-17-domain-spelling.md)
- [ADMIN-24: the hook key of a domain's former host takes its disks (fixed for running domains)](ADMIN-24-former-host.md)
- [ADMIN-26: the group took an attached disk that had no domain and no client](ADMIN-26-grants.md)
- [ADMIN-27: a second spelling of a server's address](ADMIN-27-address-spelling.md)
- [ADMIN-28 and ADMIN-32: a revoked etcd member keeps replicating](ADMIN-28-revoked-etcd-member.md)
- [ADMIN-29: an etcd member that missed a restore accepts revoked keys](ADMIN-29-list-after-restore.md)
- [ADMIN-30 and ADMIN-31: printed steps that cannot finish](ADMIN-30-order-of-steps.md)
- [ADMIN-33: the upgrade breaks `virsh` commands without a step in the changelog](ADMIN-33-hook-in-an-upgrade.md)
- [ADMIN-34: a rollback lets revoked keys into etcd](ADMIN-34-rollback-of-revocations.md)
- [ADMIN-35: an abandonment ignores that the other copy is down](ADMIN-35-abandon-beside-down-partner.md)
- [ADMIN-36: two races in the revocation of a running node's key](ADMIN-36-order-of-a-revocation.md)
- [ADMIN-37: `config generate` leaves a revoked etcd member in the quorum](ADMIN-37-etcd-members-that-stay.md)
- [ADMIN-38: a new authority stops etcd](ADMIN-38-new-authority.md)
- [ADMIN-39: a restored copy of the generated directory leaves revoked keys valid](ADMIN-39-restored-authority.md)
- [ADMIN-40: the step of a reissued etcd member comes last](ADMIN-40-step-of-a-reissued-member.md)
- [ADMIN-41: servers that failed last count as up](ADMIN-41-unevicted-servers.md)
- [ADMIN-42: the dashboard stayed on a silent leader](ADMIN-42-dashboard-silent-leader.md)
- [ADMIN-43: a returning etcd member exited without a message](ADMIN-43-returning-etcd-member.md)
- [ADMIN-44: the steps for a failed coordinator's new address waited for that coordinator](ADMIN-44-moved-coordinator.md)
- [ADMIN-45: the steps for a change of `plaintext_data` blocked](ADMIN-45-plaintext-steps.md)
- [ADMIN-46: the package omitted the changelog](ADMIN-46-packaged-changelog.md)
- [ADMIN-47: in a rollback, the agent refused the QEMU that the earlier hook started](ADMIN-47-earlier-hook.md)
- [ADMIN-48: a restored directory does not revoke a client that was added after it](ADMIN-48-name-added-after-the-copy.md)
- [ADMIN-49: a PID link from before a rollback locked a VM out at the next upgrade](ADMIN-49-stale-pid-link.md)
- [ADMIN-50: a restored directory did not revoke an admin that only takes backups](ADMIN-50-unrecorded-names.md)
- [ADMIN-51: a restored directory replaced a valid key without notice](ADMIN-51-replaced-valid-key.md)
- [ADMIN-53: the steps wait for a moved server with a new device](ADMIN-53-moved-server-with-new-device.md)
- [ADMIN-54: the steps wait for a reissued node](ADMIN-54-steps-of-reissued-nodes.md)
- [ADMIN-55: a restore fails before etcd listens](ADMIN-55-restore-before-etcd-listens.md)
- [ADMIN-56: the steps for a failed server's new address wait for that server](ADMIN-56-steps-of-a-failed-server.md)
- [ADMIN-57: the steps fail for a server that is added again](ADMIN-57-steps-of-a-returning-server.md)
- [ADMIN-58: the steps wait for two reissued servers with new devices](ADMIN-58-reissued-servers-with-new-devices.md)
- [ADMIN-59: etcd's lasting refusals were reported as silence](ADMIN-59-etcd-refusals.md)
- [ADMIN-60: a disk whose writes all failed had status `ok`](ADMIN-60-failed-requests.md)
- [ADMIN-61: a rate option took a disk out of its aggregated policy](ADMIN-61-rate-leaves-aggregated-policy.md)
- [ADMIN-64: One stalled write made a starting server take 24 GB](ADMIN-64-first-latency-sample.md)
- [ADMIN-65: `wait`, `CAN STOP` and `survives_server_loss` approved a stop that blocked I/O](ADMIN-65-approved-stops.md)
- [ADMIN-66: a disk that waits for a dead ledger is `ok`, and the diagnosis advises a higher limit](ADMIN-66-ledger-outage-shown-as-limit.md)
- [ADMIN-67: A drain never ended while another server was down](ADMIN-67-drain-beside-failed-server.md)
- [ADMIN-69: steps of the manual that failed or misled](ADMIN-69-misleading-steps.md)
- [ADMIN-70: `server abandon` destroyed the only copy of a detached disk's writes](ADMIN-70-abandon-ignores-stored-log.md)
