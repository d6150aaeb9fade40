# RESTORE-1: A restore used an older map

- **Found by:** an independent test of the operator's tools (model-labelled).
- **Symptom:** After a crash of all servers and etcd during a drain, 48 of 480 acknowledged writes were lost.
- **Cause:** Servers saved a map up to 1 s after they began to acknowledge writes under it.
- **Fix:** A server logs a map at once if it changes the epoch of one of its groups. A restore raises the map's and
  every group's epoch by 2^20.
- **Test:** `RestoreSafety.ServerSavesAGroupEpochBeforeItStoresDataOfIt`. The test of the raised epochs also passes
  without the fix, so that half rests on reading the code.
- **Cost:** More label writes while groups move; not measured.
