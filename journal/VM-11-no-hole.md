# VM-11: zeros with NO_HOLE free their range (open)

Found by an independent test of admitted stalls (model-labelled).

- **Symptom and cause:** Later writes to the range get `ENOSPC` in a full pool. The flag is accepted and ignored, as is a missing unmap flag in virtio.
- **Failed attempt:** Both front ends wrote such zeros as data, because a store has no other way to reserve a range. That caused
  [VM-23 and VM-24](VM-23-and-24-allocated-zeros.md), and was undone.
- **Why it is open:** A zeroed range is promised to take no space, and `NO_HOLE` asks it to keep its space, so both cannot hold. This bug needs a full
  pool, in which the disk's other unallocated sectors get `ENOSPC` too. Its fix let plain use fill a pool.
- **Specification:** NBD's `proto.md` says that such an area "MUST be fully provisioned", and that a server with write-zeroes must support the flag.
  QEMU sets it unless the request has `BDRV_REQ_MAY_UNMAP`, which `bdrv_co_pwrite_zeroes` clears without `discard=unmap`. So it is the default, and a server cannot tell who needs it.
- **Rejected without a trial:** Writing zeros as data only over allocated sectors passes the script, but still provisions no hole, and costs by length (L6).
  Without write-zeroes, clients write all zeros as data. An extent that only reserves space would cost no I/O, but would fill thin pools as the attempt did.
- **With [reserved space](reserved-space.md),** a disk is fully provisioned, and the script holds with `--reserve-space`.
- **Test:** `tests/reproductions/admitted-stalls/no_hole_range_gets_enospc.py`, which is expected to fail.
