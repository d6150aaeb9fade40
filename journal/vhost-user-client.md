# A vhost-user-blk client for the load generator and the audit

## Problem
Scenarios and the audit could drive disks only over NBD, so nothing judged the promises on the second front end under
faults, and the 400-host check could not use it.

## Options
| Option | Outcome |
| --- | --- |
| libblkio (`virtio-blk-vhost-user`) | Not packaged in Debian 12. |
| DPDK's `librte-vhost` | Packaged, but it is a back end. |
| A QEMU guest for each disk | Guests boot only under TCG on the test machines, and 12,000 disks need as many devices. Kept for end-to-end tests. |
| Reuse the wire structs of `src/vhost` | A misreading of the specification would then be on both sides. |
| Write a front end once (`tools/vhost_client`), and load it into the audit with ctypes | Chosen. About 950 lines. It was run against `qemu-storage-daemon` 7.2 before flowdisk's back end existed. |

## What a reconnection means
The NBD client abandons its requests when the connection breaks, and sends them again as new requests. The checker then
allows each abandoned write to take effect or not. Doing the same here would have been simpler, and would never have run
the back end's in-flight tracking. A guest sees one request that takes long, so the client keeps its rings and the
in-flight region, and the record keeps one request. A resubmission in the wrong order is then a P2 violation, and a second
completion is caught by the driver. A back end without `INFLIGHT_SHMFD`, such as QEMU's, gets new rings instead.

The audit keeps submitting while the agent is down, and spreads its requests over two queues.

## Found on the way
`qemu-storage-daemon` 7.2 aborts (`vhost_user_server_ref: Assertion '!server->wait_idle'`) when a client closes its socket
with requests in flight, so the test against it does not use `reconnect_seconds`.

## What it found in flowdisk
| Run | Result |
| --- | --- |
| audit, vhost-user only: 381 s with 61 faults; 426 s with 550 kills, wipes, stops and pauses of agents | P1 to P5 held, and no request completed twice. |
| audit, both front ends at random, 432 s with 77 faults of every kind | P1 to P5 held. |
| nine fault scenarios with `protocol=vhost-user` | P1 to P4 held in every run. At a load average near 100, P5 broke in some runs, as it did over NBD at the same time. |

The reports of misses failed in two of the audits, both times for a host whose state file was erased. The length of an
outage comes from that file, so the outage has only a `reservation_unknown` event. The NBD client does not show this, because its
demand ends with its connection.
