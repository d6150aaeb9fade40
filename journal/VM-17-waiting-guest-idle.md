# VM-17: a guest that waited for space was idle

Found by an independent test of the clients (model-labelled).

- **Symptom and cause:** Status gave `idle` and no wait, and the diagnosis blamed the VM. The device held the refused writes where the meter did not
  see them.
- **Fix:** Each sample takes the age of the oldest such write. The flow has the reason `pool_full`, and is unmet while its successful requests stay
  below its reservation.
- **Test:** `Space.AGuestWhoseWritesWaitForSpaceIsReported`.
- **Cost:** A new value of `reason` in the API. A manager of an earlier release shows it as `none`.
