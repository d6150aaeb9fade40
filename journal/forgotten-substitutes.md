# Why 107,100 seeds missed the loss through shedding

At d64d0fd a substitute could shed a group that it had just received. The map kept only the last former *full* copy, so it forgot who
held the writes in between. After the loss of one server, 13 of 15 runs on real processes had lost acknowledged writes. The simulator had
shedding in its fault mix and had passed 107,100 seeds.

## Four reasons

1. **Every check looked at outcomes.** The durability monitor proved that two devices had a write at its acknowledgement, and the
   checker that reads were linearizable. A write that the map has lost track of satisfies both, until the remaining copy is destroyed.
2. **No device was destroyed in that state.** To stay inside the fault model, the injector replaced a device only while every group had two
   complete members. If a replaced device later turned out to be a last copy, healing put it back. Yet one lost server is inside the
   model at any time, because each write is supposed to be on two.
3. **Healing hid the wait.** With the substitute forgotten, the partner's crash left the group waiting, which is allowed while several
   faults overlap. Healing then restarted the partner. The stall bound applied only to runs with exactly one fault, and
   `server abandon`, which turned the wait into the loss, was not in the mix.
4. **The state was short.** Disks have at most 512 KiB, so a substitute was complete within milliseconds unless scans were delayed.

## The check

`HolderMonitor` follows each sector's stamp to the devices, and after each map change counts the copies on the servers that the map names.
It needs no second failure, so it finds the state, and not only its consequence.

It was applied to d64d0fd, with the members and the former member as the servers that the map can find:

| Run | Result |
| --- | --- |
| a home server sheds, a write is acknowledged, and the substitute sheds | passes after the first step, and fails in the map of the second |
| seeds 1 to 1,000 | 152 fail, all by this check alone |
| the same without the shedding fault | 145 fail |

The last row was a surprise. Deleting shedding was expected to make the check pass. But a substitute that crashed or was evicted was
forgotten in the same way, in release 0.1.0 too; shedding only let a tenant cause it. So the map now keeps every former member with its
epochs, and a [merge](successor-merge.md) uses them. That version of the check did not yet count a lost marker on a crashed server, which
gave 1 false failure in 600 seeds later, so both figures may be high by about that share.

Three cases needed an allowance, each a device that is destroyed in effect: a lost marker counts as a copy, a store that its server has
declared outdated after an unreadable log page counts as destroyed, and so does an abandoned server. The group of an excused rollback is
not judged.
