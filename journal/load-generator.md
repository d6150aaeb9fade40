# The load generator and the checker

## Problem

The promises are judged from what clients record. A full-size run has 1.2 million units/s on 400
machines, and a request takes 48 bytes in the record, plus 24 for each value that a read returns.
Two minutes make several GiB, but only 64 MiB can be collected. The faults are injected from
outside, so their times are known only after the run.

## Where the record is reduced

| Option | Size per host | Verdict |
| --- | --- | --- |
| Collect the records | about 15 MiB (computed) | Too large. |
| Judge on each machine | under 1 KiB (computed) | Needs the fault times first, so the records would have to outlive the run. |
| Reduce to a summary that does not depend on the faults | 15 KiB, measured for 30 disks and 60 s | Chosen. |

A disk has one client, so P1, P2 and P4, which have no exemption, are decided on that machine. For
the rest the summary keeps a score for every reservation window, the longest stall of each second,
and latency histograms for up to 30 slices of the storm. A test checks that merged summaries with
faults added afterwards give the same report as one record with the faults known.

## Linearizability

Every write stamps a unique value, so a sector can be checked with the zone test of Gibbons and
Korach in O(n log n) instead of a search. A test compares it with an exhaustive search on 5,000
random histories. Zeros are not unique: a read of zeros that several trims could explain is
accepted if one does.

The first version missed two violations of P2. It treated a write in doubt as complete by the end
of the next owner's first read. That still allows the write to take effect just after that read,
and it also accepted an old connection's write that overwrote the new connection's. A planted
violation exposed this. The checker now orders such a write before the later access.

## What a stall is

The first definition was the time for which one request stays its disk's oldest. It catches a
request that others overtake, and P3's 10 s are still judged by it. For the 1 s and 2.5 s goals it
was wrong: after a crash, reserved disks stalled 0.04 to 0.06 s, while a backup's 256 KiB write
stayed oldest for 1.0 to 2.0 s because it waited for its fair share of one server during the
rebuild, and its other requests kept completing. The promises exclude that time. The goals now use
the longest time without any completion, and keep the stricter definition for reserved disks. The
report prints both.

## Cost

libnbd makes several system calls per request, and takes one reply per readiness event. Against
nbdkit on a busy machine, 403,000 requests cost 2.0 s of user time, including stamping and
checking, and 11.2 s of system time: 33 us each, or a tenth of a core for one host of the full
profile. The client asks for simple replies, which need fewer calls than structured ones.

With 8 threads for `storm.toml`, the disks that missed their windows by most all shared one
thread. The default is now one thread per 7,500 units/s, disks with a policy have their own threads,
and the report shows the generator's longest lag.
