# A server's map change could replace a restored map

- **Found by:** reading the code for the mistake of [RESTORE-6](RESTORE-6-paused-leader.md) (model-labelled). It was shown only in the simulator.
- **Symptom:** An eviction that was computed before a metadata restore replaced the restored map with one of a lower epoch.
- **Cause:** The compare-and-swap compared only the key's etcd revision, which a new etcd repeats.
- **Fix:** It also compares the value's first 32 bytes, which hold the pool id and the epoch. A restore raises the epoch.
- **Test:** `StaleStore.AnEvictionDoesNotReplaceARestoredMapOfTheSameRevision`, `EtcdStoreTest.CommitsOnlyIfTheValueHasThePrefix`.
- **Cost:** Two more comparisons per map change.
