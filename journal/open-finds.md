# Causes of the open bugs that were found after the first list

Independent tests (model-labelled) showed these on the unchanged programs. The README has the symptoms, and `tests/reproductions` the scripts.
Causes and fixes come from reading the code. A bug that has had an attempt has a file of its own.

## SPACE-14: A restart on a nearly full file system stops overwrites and trims
- **Cause:** a regression from SPACE-4. With under 5% free, `find_writable_prefix` (src/linux/file_allocation.cc) returns the bytes that a sparse file has allocated. The capacity is 80% of
  that, so the store is at 133% and has no spare segment. The purger sees a shortage too. Shown in a test cluster; other servers use the same prefix if their file is sparse.
- **Fix:** let the prefix take the free space that the stored data and its reserves need, before the 5%.

## SPACE-15: The addition of a smaller server gives `ENOSPC`
- **Found by:** the same test (model-labelled), in 3 of 3 runs. A server of equal size held.
- **Cause:** `rebalance_homes` gives the new server an equal number of groups, and it copies them up to its capacity. It then gives groups back, but `GroupCollector` keeps
  their copies for about 10 s, and `DataLimit` counts those, so the server refuses new data for the groups that stay.
- **Fix:** give an added server groups in proportion to its capacity, or stop its copying at the data limit.

## SPACE-14: A restart on a nearly full file system purges deleted disks
- **Cause:** with under 5% free, a server with a sparse file that does not fit gets a capacity near its stored data. It refuses new data, and `DiskPurger` sees a shortage.
- **Fix:** report the reduced capacity as such, and do not purge for it.

## Leads
None of these has been run or traced.
- A second process that recovers a live shared volume might mark the running server's store as outdated (`permit_truncation`).
- `check_not_awaited` has no reports just after a manager's failover.
- The recorded positions may refuse the documented repair of an unreadable end of the log.
- A fenced VM's `virsh save` image is not checked when it is restored on another host (VM-1). The hook accepts `<reconnect timeout='0'>`.
- After a rollback, servers of 88abd4d send the saved revocations as fences, which may exceed a frame with over 120,000 disks.
- One simulator seed of 1,500 had an attachment that never completed.
- `PUT /v1/servers` accepts a port with a leading zero as another address.

# Regressions from the fixes of guests, limits and migrations

An independent test of the host agent (model-labelled) showed these on the unchanged programs of 5a52541. Each held without its trigger.
Causes and fixes come from reading the code, and no fix was built.

## VM-24: A guest that zeroes a limited disk stalls its reads
- **Runs:** 2 of 2: each read waited 16.4 s during a `BLKZEROOUT` of 100 GiB at a limit of 200 (L6, B3). 88abd4d gave 0.2 s.
- **Cause:** a regression from VM-11. `Client::submit_to_backend` (src/frontend/request.cc) runs one write of 32 units per request, not per disk. Such a request has no data bytes,
  so `Device::admit_request` does not count it in the second that it takes from the rings. All of them advance in turn, so none completes for hours.
- **Fix:** run the fill steps of one request per disk at a time.

## LIMIT-9: The queue of one limited disk stalls the other disks of its host
- **Runs:** 2 of 2 for each variant: a disk that reserves 200 completed 0 to 47 reads in 5 s, with gaps of up to 8.4 s (B5, B7). 88abd4d gave over 43,000.
- **Cause:** a regression from VM-18. `RequestPipeline::find_fair_position` scans the whole list `waiting_` at each arrival, on the agent's event loop (three of three stack samples).
  Since VM-15, closed connections with requests do not count towards the 32, so the list can grow beyond 32 times 1,024 entries.
- **Fix:** keep one queue per connection, and choose among them at the dispatch. Bound the requests of a disk, including those of closed connections.

## LIMIT-10: A paused writer blocks a reader
- **Runs:** 2 of 2: no reply in 25 s (B3). 88abd4d replied at once.
- **Cause:** LIMIT-1 defers the reply to a write, VM-3 makes the connection's next overlapping write wait for that reply, and VM-4 makes the read wait for the second write.
- **Fix:** let a read pass a write of an open connection that has not been submitted, and wait only for those of closed connections.

## FAIL-8: An MTU mismatch on one rack's uplink evicts the healthy rack
- **Found by:** an independent test of replication (model-labelled).
- **Runs:** 3 of 6 faults in both directions stalled I/O until they ended, after 25 to 30 s (B3, A11). The others took 8 to 11 s. 88abd4d has it too. An uplink that dropped everything cost 1.3 s, 11 times.
- **Cause:** `NetworkProbe` moves on to a peer in its own rack, so every server finds its own network healthy. `probe_successor` (src/server/speed_monitor.cc) then blames the next
  server across the uplink, on both sides. The hosts' echo of FAIL-4 applies only with two machines, and never to `drop_report_time_`. A rack's servers are evicted one by one, 4 s apart.
- **Fix:** a server that most hosts reach with large echoes ignores such a report, and one that they do not reach makes none and reports itself.

## FAIL-9: A rack behind a firewall that sends resets evicts the healthy rack
- **Found by:** an independent test of replication (model-labelled).
- **Runs:** 2 of 2 runs of the script, and about one fault in four, stalled until the fault ended after 30 s (B3, A1). 88abd4d has it too. A firewall that dropped cost 1.3 s.
- **Cause:** a refused connection sets `has_exited`, and `is_contested` (src/server/failure_detection.cc) skips such peers. The hosts are not asked, and the first commit wins, as in FAIL-2.
- **Fix:** contest these evictions too. A side that the hosts reach loses only one echo's round trip.

## FAIL-10: A read that hangs on a last full copy prevents the merge
- **Found by:** an independent test of replication (model-labelled).
- **Runs:** 2 of 2 waited for the whole 40 s of the media error (B3, A1, A7). 88abd4d has it too. With that server paused as well, the read took 2.1 s.
- **Cause:** `is_replaceable` (src/server/failure_detection.cc) counts a group that needs a merge as unavailable, and `redirect_late_read` needs a complete member. The catch-up
  waits for the same sector, and the substitute yields to the catch-up, so neither becomes complete.
- **Fix:** count a group for which `plan_merge` succeeds as available, and let the evicted server rejoin only if that merge has not started after a timeout.
