# Where a reserved request's time goes on the test machines

## Problem

With 400 hosts on 61 virtual machines and the pool a fifth loaded, a reserved disk's mean latency is about 8 ms, and its p99 is 60 to 90 ms even
before a storm. At depth 16 that is just short of 2,000 IOPS. A tenth of the requests took 20 to 70 ms, which looked like a periodic pause in the server.

## Measurement

Commit 88abd4d ran `noisy-fleet.toml` without its storm, once on each layout. Beside it ran a TCP ping between 16 pairs of machines, a loop of
`pwrite` and `fdatasync` on written blocks, and a sampler of each server's event loop. The product's own parts are those of `disk diagnose`, for three or four paced disks.

| Milliseconds | 4 servers, 40 hosts | 16 servers, 400 hosts |
| --- | --- | --- |
| raw ping: mean; p99 | 1.8 to 3.0; 4 to 8 | 2.5 to 7.3; 20 to 44 |
| raw `fdatasync`: mean | 1.0 to 2.1 | 0.9 to 4.1 |
| read: host + network + device; p99 | 0.06 + 2.3 + 0.4; 6 to 8 | 0.26 + 4.5 + 0.75; 37 to 44 |
| write: host + network + device; p99 | 0.02 + 2.8 + 2.8; 14 to 18 | 0.04 + 6.5 + 6.5; 71 to 79 |

The guess was wrong: no server's loop paused for 20 ms under load. The tail belongs to the machines' tunnels, and grows with the number of machines.
A read takes about 1.7 ms more than a ping. A write waits for the slower of two tunnels, and for two commits on the slower of two devices. That wait, four
times a raw `fdatasync`, is the largest part that belongs to the product.
