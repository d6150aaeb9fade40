# VM-64: a former writer regained its write access

- **Found by:** an independent test of the faults that the manual admits, on processes (model-labelled).
- **Symptom:** A QEMU that had lost its access replaced the current writer's data: after a crash with a full socket directory, after an upgrade from 0.2.1, and after a rollback to it.
- **Cause:** A failed write of the file `.writer` was ignored, and the state file follows only within 0.5 s. An agent of 0.2.1 neither stores nor reads an order.
- **Fix:**
  - A record whose file cannot be written goes to a System V segment, which exists until the file is current again.
  - 0.2.1 stores the process of its guest and those of its NBD clients. If the record does not know the guest, the agent makes that the writer, and takes each other process for a former writer.
  - 0.2.1 accepts the writes of any reconnection, so the holder does not close a former writer's connection for it.
- **Rejected (by reading):** A permanent segment for each export, because a machine has 4,096 by default. A refusal of all reconnections if 0.2.1 has stored no guest, because it would stop each VM that has only read.
- **Cost:** After the upgrade, an NBD client that has only read beside a guest needs a further connection to write. So does an NBD writer beside a vhost-user client, which 0.2.1 stores as the guest even if it has not written last.
  After a rollback, a former writer's reads wait too.
- **Open (VM-72, `--variant outlived`):** 0.2.1 stores nothing that shows a former writer that uses vhost-user, shares its process with the writer, or has outlived it. The holder passes a vhost-user connection to 0.2.1 as before.
  The test of this fix found one more case, `agent/second_upgrade_returns_write_access.py`: the writer changes during a rollback to 0.2.1, to a process that the older record knows. Closing it needs a mark that tells a state file of 0.2.1 from one of 0.3.0.
  A crash within 0.5 s of a change still loses it if the socket directory is deleted in that time, or if it is full and the agent gets no segment.
- **Test:** `test_former_writer_*` in `test_write_access.py`, and `former_writer_regains_access.py`.
