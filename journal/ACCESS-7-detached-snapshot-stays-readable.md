# ACCESS-7: A snapshot's detachment revoked no token

- **Found by:** a review of the promises against the manual (model-labelled). On processes, `host_reads_detached_snapshot.py` read with 3 of 3 detached tokens.
- **Cause:** Each attachment has a random id. A revocation for each would have grown with every night, so only a forced detachment from a silent host wrote one.
- **Fix:** The readers of one snapshot on one host share the upper 40 bits of their ids, and the lower 24 ascend. One retired record and one revocation refuse all lower ones, and end with the snapshot's layer.
  They have the format of a revoked reader, so 0.3.0 stores and removes them. After a metadata restore, a new series starts, because the servers may have revoked more than the backup says.
- **Cost:** Two etcd keys, and about 20 bytes on each server, for each snapshot and host. Servers of 0.3.0 do not enforce the record, and a manager of 0.3.0 writes none.
- **Test:** `ReaderRevocation.*`, and the script.

| Rejected, by reasoning | Why |
| --- | --- |
| One id for all attachments, with an ascending attach epoch | After a restore, a running attachment would meet a record that is retired, or has another `--since`. |
| A minimum attach epoch for the snapshot and the host's name | A manager of 0.3.0 starts each reader at epoch 1, which the servers would then refuse. |
