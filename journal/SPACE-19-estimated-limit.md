# SPACE-19: a restart while larger servers were down gave `ENOSPC`

Found by an independent test of the operator's tools (model-labelled).

- **Symptom:** After the loss of a rack and the restart of another server, new data got `ENOSPC` at 77% of the data limit.
- **Cause:** The restarted server assumed the mean capacity for the missing ones. Its peers, full of substitute copies, also moved home groups to it beyond its limit.
- **Fix:** Each join records the store's capacity in the map. A move leaves the receiver's home groups below 80% of its limit, or below the share of the donor's.
- **Test:** `Space.ARestartWithoutALargeServerKeepsTheDataLimit`. `restart_without_large_servers_refuses_data.py` failed with the first change alone.
- **Cost:** One optional field. A server that last joined with an older release still counts with the mean.
