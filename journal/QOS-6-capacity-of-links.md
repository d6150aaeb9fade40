# QOS-6: measuring a link as a device is measured (open)

## Problem

A link's limit shows only while a queue stands at it. The budget prevents that queue for a shallow reserved disk, so status then counts the devices:
12.9 times the delivered rate in `server-network/d4/r89/alive` with full-duplex links. The passive estimate also needs one quiet period, to learn the jitter.

## A probe that saturates the link

Commit 71def99 is a prototype that only logs its result. Every 8 s a server sends echoes of 32 KiB to one peer, and doubles the number in flight until the sum of
the probe's and the clients' traffic reaches the device's capacity or stops growing. It opens one connection per 128 KiB, so that a congestion window is no limit.
Its cost per server does not depend on the pool's size. The table has one run of 14 s each, at seed 701, with 89% reserved.

| Bottleneck; true units/s per server | Stop after one doubling without a gain: result; windows met | After two |
| --- | --- | --- |
| full-duplex link, depth 4; 5,000 | 1,160 to 3,644; 100% | 4,848 to 5,085, and once 3,190; **76%** |
| half-duplex link; 2,500 each way | 1,160 to 2,821; 100% | 2,534 to 2,944; **70%** |
| CPU; about 5,000 | 2,500 to 3,616; 100% | 3,609 to 5,380; **57%** |
| device, with 4 ms of jitter; no other limit | a false limit of 1,886 in one of the last 8 probes; 100% | none in 13; 100% |

A short probe reports limits that do not exist, and admission would refuse reservations for them. A probe that is long enough takes 70 to 1,300 ms, and breaks P5.
A device's probe is harmless because due jobs pass it in the scheduler, and a link has no such queue. Neither variant is in the product.

## Options that remain

- Probe only before a server joins, and spread the probe over several peers, so that no serving link is saturated. Keep the highest result. This misses a link that slows down later.
- Probe at a priority below all other traffic where the network honors DSCP.

Either needs the two directions separately, a division among the servers of one machine, and the reserved disks' bytes per unit.
