# A write that was torn on every server of a merge

Found by the simulator. A seed of the archived tree ended with `EIO`.

- **Cause:** Two torn copies that covered every epoch passed for an acknowledged write.
- **Fix:** A torn copy does not count as durable there either.
- **Test:** `DamagedLastCommit.IsUndoneIfItIsTornOnEveryServerOfAMerge`
- **Cost:** None.
