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
- A fenced VM's `virsh save` image is not checked when it is restored on another host (VM-1). The hook accepts `<reconnect timeout='0'>`.
- A second process that recovers a live shared volume might mark the running server's store as outdated (`permit_truncation`).
- `check_not_awaited` has no reports just after a manager's failover.
- The recorded positions may refuse the documented repair of an unreadable end of the log.
- After a rollback, servers of 88abd4d send the saved revocations as fences, which may exceed a frame with over 120,000 disks.
- After a restore, `attach --force` may lose a resize. One simulator seed of 1,500 had an attachment that never completed.
- `PUT /v1/servers` accepts a port with a leading zero as another address.
- `record_history.py` gets `ENOSPC` without a fault, probably because its write-zeroes now allocate (VM-11).
