# LIMIT-14: a nearly idle connection starved another one's large request

Found by an independent test of the clients (model-labelled). A regression from [LIMIT-13](LIMIT-13-synchronous-backup.md).

- **Symptom:** At a limit of 100, a backup's second read of 4 MiB had no reply in 40 s beside a guest with 1 IOPS.
- **Cause:** The guest could pass the read until it had used the 512 units of the first one, and each of its requests restarted the read's wait.
  A read just below one window's budget starved too, because it never fitted beside the guest's requests.
- **Fix:** Once a request has been first in its connection for one window plus its own cost, and no other connection has an earlier one waiting,
  the virtual time advances to its start tag. Nothing passes it then.
- **Test:** `VhostUser.GuestBelowTheLimitDoesNotStarveALargeRead` and `tests/reproductions/agent/small_reads_starve_large_read.py`.
- **Cost:** The script's later reads take 15.2 s, against 10.1 s in 88abd4d. The difference is the guest's turn.
- **Not tried:** Never passing a request above one window's budget. It would miss the smaller reads, and bring LIMIT-13 back for the larger ones.
