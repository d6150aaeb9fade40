# VM-11: zeros with NO_HOLE free their range (open)

Found by an independent test of admitted stalls (model-labelled).

- **Symptom and cause:** Later writes to the range get `ENOSPC` in a full pool. The flag is accepted and ignored, as is a missing unmap flag in virtio.
- **Failed attempt:** Both front ends wrote such zeros as data, because a store has no other way to reserve a range. That caused
  [VM-23 and VM-24](VM-23-and-24-allocated-zeros.md), and was undone.
- **Why it is open:** A zeroed range is promised to take no space, and `NO_HOLE` asks it to keep its space, so both cannot hold. This bug needs a full
  pool, in which the disk's other unallocated sectors get `ENOSPC` too. Its fix let plain use fill a pool.
- **Test:** `tests/reproductions/admitted-stalls/no_hole_range_gets_enospc.py`, which is expected to fail.
