# Polling and wake-ups

## Problem

A depth-1 read took 220 us. Four threads sleep and wake for it, and on a virtual machine each wake-up
costs 30 to 40 us and leaves cold caches. Polling existed (`data-path-speed.md`), but was off: it polled after any one short wait, and
on a core that others needed too.

## Results

One disk over vhost-user-blk with TLS, 4 servers on tmpfs, an idle machine with AVX2. Medians of three or four interleaved runs of 1 s.
Each group of rows is from one machine. The p99 of such short runs varies by a factor of two.

| Polling: host; server | Read p50; p99, us | Write p50; p99 | CPU per read: host; servers | Saturated reads: CPU of the servers |
| --- | --- | --- | --- | --- |
| none | 235; 1,841 | 335; 957 | 109; 159 | 17.1 |
| 200 us; none | 187; 571 | 263; 1,329 | 181; 81 | 18.5 |
| 200 us; 1 ms | 128; 1,022 | 182; 869 | 141; 358 | **22.1** |
| 1 ms; 2 ms | 118; 954 | 182; 2,398 | 130; 514 | 17.0 |
| | | | | |
| none | 192; 467 | 299; 648 | 90; 85 | 17.6 |
| 200 us; 1 ms, yielding, only on a loop that mostly waits (kept) | 99; 277 | 142; 430 | 109; 379 | 17.2 |

The price is a whole core on a server from about 1,000 events a second, and on a host from about 5,000.

## Failures

- **The tail did not improve at first.** It was about as long as the poll. The likely cause is that the kernel wakes a local peer on the sender's core,
  where it waited for the poll to end. The loop now yields in each step.
- **A saturated server polled** in the gaps between small batches, which added 5 us to each request. A loop that works longer than it
  waits no longer polls. Both changes went into one run, so neither has a figure of its own.
- **An idle server's CPU time doubled,** from 2.2 to 4.1% of a core on a busy machine. One round of heartbeats and probes pulled a mean
  over 16 waits below the limit. With 256 waits it is 2.0%, against 2.6% without polling in the same run.
- Reading the number of runnable threads to find a free core was not built. It cannot see a CPU quota or the hypervisor. A gap between two
  clock readings shows all three.

## A short time slice

Since Linux 6.12 a thread may ask for a shorter slice without any privilege. It gets the same share of the CPU, with an earlier deadline
after each wake-up. On a machine with 32 cores and a load average of 60, medians of 20 interleaved runs of 0.5 s. The client had the short slice in all.

| Slice of agents and servers | Depth 1: reads/s; p99, us | Depth 16: reads/s; p99, us |
| --- | --- | --- |
| the kernel's default | 4,200; 2,512 | 30,100; 4,922 |
| 500 us | 5,070; 1,296 | 31,200; 4,231 |
| 100 us (kept) | 5,130; 1,177 | 33,400; 3,802 |

Saturated reads did not change: 74,700 against 78,500 a second, within the noise.
