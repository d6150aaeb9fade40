# QOS-10: one incident displaces the other events

Found by an independent test of the admitted limits of rates (model-labelled).

- **Symptom and cause:** The misses of 1,000 disks erased another disk's miss and their own `server_down` within 67 s. All shared one ring of 10,000.
- **Fix:** The events of reservations have their own 30,000, and a new one displaces the oldest of the disk that has the most.
  Extending a stored event was rejected, because a reader that pages by sequence number would miss the change.
- **Test:** `EventRetention.*`, and the bound in `reporting_test.cc`.
- **Cost:** Up to 30,000 more keys in etcd. A long miss of many disks keeps only each disk's latest events.
