# VM-44: a vhost-user read passed a write that waited for another

Found by an independent test of the clients (model-labelled).

- **Symptom:** With two writes and then a read of one sector in flight, the read returned the first write in 3 of 3 runs, contrary to the documented order.
- **Cause:** The second write waited in the device's own order, which had only the reads that overlap a discard.
- **Fix:** That order also gets a read that overlaps a blocked write, unless a write of the device waits for space.
- **Test:** `Requests.ThatReadWaitForAWriteThatWaitsForAnother`, `Requests.ThatReadDoNotWaitForAWriteBehindOneWithoutSpace` and `guests/read_passes_blocked_write.py`.
- **Cost, not measured:** Each read is compared with the blocked writes of its device.
