# A kernel timer that stays armed across waits

## Problem

On separate machines an agent spends about 130 us per unit, ten times as much as when it is saturated. One agent with 16 servers, a disk paced at 1,900 requests/s and 20 light disks showed the same, 143 us on a busy Zen 5 machine:

| Part | Share |
| --- | --- |
| sleeping, twice per request | 22% |
| sending to the servers, of which half wakes them on loopback | 27% |
| signalling the guest | 10% |
| our own code, with cold caches | 28% |

The counts were at their minimum: one send and one receive for each copy, and 2% of the packets without data. So only the cost of each step could fall.

## Cause

The loop passed the time until its next timer as the timeout of each wait. If that is the processor's earliest timer, the kernel programs the timer register before the sleep and again after it.
Each write of that register leaves the virtual machine. A thread that another one wakes every 200 us took this much CPU time per sleep, as medians of two runs:

| Timeout | CPU us | Latency of the wake-up, us |
| --- | --- | --- |
| none | 6.3; 4.3 | 29; 4.0 |
| 100 ms | 6.6; 4.8 | 29; 4.3 |
| 4 ms, which is never before the next tick | 6.8; 4.8 | 29; 4.3 |
| **0.8 ms** | **19; 21** | 33; 13.5 |

An agent with a reserved disk has a timer every 5 ms, so many of its waits have a short timeout, although few end by it.

## Decision

`WakeTimer` (56833a83) keeps one io_uring timeout pending, and updates it only when the earliest deadline changes. The update shares the wait's system call. No timer runs earlier or later than before.
It is relative, because the reproductions change the process's clock. Rounding deadlines to the tick would have delayed reservations by up to 4 ms.

The builds ran at the same time on that machine, each with one agent and 4 servers. Values are CPU us per request, the median and range of three intervals of 3.5 s.

| Build | Agent, vhost-user-blk | Agent, NBD | Servers, in the first; second run |
| --- | --- | --- | --- |
| 953cf9a1 | 128 (105-143) | 142 (137-156) | 219; 232 |
| with the [record layer](tls-record-layer.md) | 125 (124-128) | 121 (121-132) | 218; 183 |
| **and this timer** | 113 (108-117) | 123 (96-125) | 197; 184 |

So it gains 10% in one run, and nothing that the noise shows in the other. It was not timed by itself on an idle machine. Bare metal should gain less, because the register is cheap there.

## Not changed

With `scenarios/dunvale.toml` at 3,000 units/s per host, an agent's timers fire about 350 times a second, beside two wake-ups for each request. Merging the two meters of the loop's lateness would save 100.
A host with only light disks has about 80. Neither pays for a change of what the rate control measures.
