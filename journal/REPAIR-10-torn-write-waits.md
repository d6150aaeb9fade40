# A torn write waits for its dead partner (the wait stays)

Found by an independent test of the store (model-labelled). I/O to the block waits without bound.

- **Cause:** Take two runs. In one, the crash tears an unacknowledged write. In the other, the write is acknowledged and its block is damaged. The survivor's store is the same, and the older data is stale in the second. Only a second sync before each reply would separate them.
- **Fix:** Reads must wait. Status and an event now name the disk and the awaited server. A write over the whole range would be safe, but still waits behind the in-doubt repair.
- **Test:** `DamagedLastCommit.WaitsForThePartnerThatStatusNames` is the second run.
- **Cost:** None.
