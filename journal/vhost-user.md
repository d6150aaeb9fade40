# vhost-user-blk

## Problem

QEMU keeps 16 NBD requests in flight, so a disk gets at most 16 per round trip. A reservation of 20,000 then needs a mean latency
of 0.8 ms, which no storm allows. Debian 12 packages no back-end library, so the agent implements the specification in its own loop.
Every assumption about the front end was read in the source of QEMU 7.2, and compared with the changes up to 10.2.
[The reference](../docs/vhost-user.md) has the behavior and the figures.

## Two sockets, not a protocol per attachment

A protocol in the catalog would need a stored field, a rule for old managers, and a detachment between `qemu-img convert` and the boot.
A second socket costs two descriptors per disk. The writer rule of [NBD reconnects](nbd-reconnect.md) covers both sockets. Their memory
budgets are separate, so a backup tool that reads no replies cannot stop the VM.

## A repeated write must be invisible

After a crash the agent repeats the incomplete requests, and the guest sees one request where NBD has two. The order of the
specification's inflight region is not enough for P2:

1. W1 crosses a stripe boundary. It takes effect in the first stripe, and waits for a slow server in the second.
2. A read sees W1. W2 overwrites that sector and completes.
3. The agent crashes and repeats W1. The next read sees W1 again.

| Option | Drawback |
| --- | --- |
| delay W2's completion until W1's | Reads must also wait while both are repeated, and a discard's steps can start after a later write. |
| leave W2 in the ring | Everything behind it waits too, which a hot block would turn into missed windows. |
| **start W2 after W1's completion is in the used ring** | Writes to one sector take a round trip each. |

Only the last was built. A restart takes nothing new until every queue with incomplete requests runs, because QEMU starts the queues in
turn. Random overlapping load through 36 crashes did not show the fault with the rule removed: another pending write always covered it.
`VhostUser.RepeatedWriteDoesNotReplaceALaterOneThatHasCompleted` does. An NBD client that resends can still see this history.

The region's layout is private to a back end. One word per head replaces the specification's list, so that each change is one store.

## The limit

The limiter counts a reply from when the client sees it, and took each new request as proof that the client had seen one. A write
that had waited for another is no such proof: a paused guest got 501 completions in a window of 500. The gate now keeps as many
unseen replies as the rings' event indexes show. A suspended VM has stopped rings, and forgetting its count gave 1.2 times the limit.

QEMU's main thread waits for `GET_VRING_BASE`. With 64 MiB taken at a limit of 200, a pause or the switch of a migration would last 41 s,
so the agent takes one second of the limit. Returning undispatched requests to the ring would also cover disks without a limit. It was
not built: the device would have to write to the available ring, and would lose the order between queues.

## A full pool

NBD returns `ENOSPC`, and QEMU pauses the VM. This device can only return an I/O error, on which a guest's file system goes read-only.
Writes therefore wait. They fail when the device stops, since QEMU would otherwise hang until someone frees space.

## A crash during a migration

QEMU 7.2 marks the device as stopped when the socket closes, and then frees the dirty log without reading it. To check that reading,
a guest filled 8 MiB of its page cache late in a migration, with `init_on_alloc=0`, and the agent was killed. The destination's checksum of
that cache was wrong. With all pages marked after the reconnection it was right. That experiment depends on a migration that does not
converge, so the tests check only the marking, and a migration through a crash.

## An untrusted peer

| Risk | Rejected | Chosen |
| --- | --- | --- |
| a truncated memory file raises SIGBUS | Requiring a sealed memfd excludes libvirt's huge page files, and an empty huge page pool raises it too. `process_vm_readv` is a system call per copy. | The handler maps a private page and sets a flag, which is checked before each submission and completion. |
| a write to a full eventfd blocks | The peer shares `O_NONBLOCK`, and can clear it. | The write goes through io_uring. |
| the last `munmap` frees all of a VM's pages | | A background thread unmaps. |
| a region is removed and added again while in use | | A request keeps the table that it began with. |
| a 32 MiB request is one long copy | | Copies run in turns of 256 KiB, where the executor would run a socket transfer of the same class. |

`vhost_fuzzer` ran 56,524 coverage-guided inputs in 15 minutes under ASan and UBSan, without a finding.

## Speed

A request's data is copied once, between guest memory and a buffer. The functions of `src/vhost` had about 3% of the agent's samples at depth 64.
A kick is never read, since its watch is edge-triggered.

The first version (d7efa4a) took a completion for each eventfd write, which ended the loop's next wait at once. A read at depth 1 then made 6 system
calls, as over NBD. With `IOSQE_CQE_SKIP_SUCCESS` it makes 4. One write in 16 is still observed, to bound those that can block.

The CPU time per request varies more between sets of runs than between the front ends. Medians in microseconds, NBD first:

| Version; load average | 30% writes, depth 64 | Read, depth 16 | Write, depth 16 | 5,000 per second | Read, depth 1 |
| --- | --- | --- | --- | --- | --- |
| cfae8c6; 90 (two runs) | 29; 23 | 24; 25 | 54; 41 | 112; 96 | 109; 138 |
| 6ded662; 105 | 33; 21 | 31; 24 | 49; 34 | 94; 92 | 86; 119 |
| with light disks outside the surplus class; 26 to 38 | 27; 25 | 30; 30 | 43; 38 | 112; 100 | 120; 129 |

At depth 1, vhost-user cost more in every set. Four profiles of 2 s did not confirm that, and had a quarter of their samples in `schedule`.
The cause is unknown; wake-ups on a busy virtual machine are the guess. At a load average of 105, the guest that reserves 20,000 met 10 of 299 windows.

## Test guests

`/dev/kvm` existed on the test machine, but no guest booted with it in 30 s. Under TCG, Linux chose the HPET as its clock, and a request cost QEMU 132 us;
with `tsc=reliable` it cost 56 us. A partitioned image does not boot over vhost-user under TCG, with `qemu-storage-daemon` either. An unpartitioned one
does, which fits a stale translation of the first boot sector.

## On a loaded machine

These figures are from a 32-core
virtual machine at a load average of 26 to 45 (about 100 for the reservation of 10,000, at commit 6ded662), which raises every cost and starves the emulated guest.

`benchmarks/guest_storm.py` runs a Linux guest with 4 TCG CPUs and 256 requests of 8 KiB in flight, 30% of them writes, beside 16 backups
on 4 servers. The guest verifies its data and counts its own completions, for 20 s per run.

| Reservation; units/s per server | Front end | Runs | 5 s windows met | Lowest window, IOPS | Mean IOPS of a run |
| --- | --- | --- | --- | --- | --- |
| 10,000; 7,500 | vhost-user-blk | 3 | 447 of 447 | 10,362 | 10,900 to 11,200 |
| | NBD | 3 | 0 of 450 | 4,281 | 5,100 to 6,100 |
| 20,000; 15,000 (the default) | vhost-user-blk | 6 | **475 of 899**; all in one run | 14,032 | 18,100 to 21,500 |
| | NBD | 3 | 0 of 448 | 4,962 | 5,900 to 11,800 |

The three runs at 20,000 whose events were read had no `reservation_unmet`, which suggests that the guest lacked the CPU time to ask for more.

The CPU time per request was then 0 to 11% below NBD's, and 8% above it at depth 1.

The measurements in `docs/vhost-user.md` were taken at commit 363ece6.
