# STALE-14: A second process left a current store marked as outdated

- **Found by:** a review of the fixes (model-labelled), and then shown in the simulator only.
- **Symptom:** A server with a group's last full copy was refused at its restart, and reads waited.
- **Cause:** While it was evicted, a second machine could not read the end of the shared volume's log, and marked the store as outdated in the map.
  Only the join of a new process cleared that mark, so it survived the first process's rejoin.
- **Fix:** That rejoin clears it too. The second process writes nothing before its own join ([STALE-6](STALE-6-shared-volume.md)), and the recorded positions still apply to that.
- **Test:** `StaleStore.ASecondProcessDoesNotOutdateTheStoreOfAServerThatRejoins`.
- **Cost:** None.
