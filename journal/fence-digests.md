# A joining member copies only the fences that differ

## Problem

[On 96 machines](leaves-at-full-size.md), a returning server hardly wrote for 1 to 2 s. The map sends it writes at once, and it refuses them until it has its source's fences.
The guess was their volume: each of up to 32 sources sent those of all 12,000 disks.

It was reproduced on processes, with 34 servers, 24 hosts and 12,000 attached disks, on shared cores. One device slowed down for 9 s. After its return, reserved disks stalled for 2.0 s,
and the server was evicted again, because it missed its heartbeats. It had received about 18 MB. The top of its profile was `get_predecessor`, `get_fence`, and the allocations of the parsed fences.
A substitute pays the same for each of its sources, at every leave and failover: for one source among 96 servers, and for up to 14 among 16.

## Options

| Option | Verdict |
| --- | --- |
| Copy before the join, and only the changes after it | Not built. It helps neither a substitute nor a restart, which have no time before their join. |
| Ask only one source | Wrong. A session may have fenced one group's members and no other server. |
| Digests of the whole entries | Not built. Each server has another latest watermark of an active disk, and a restarted one knows no predecessor, so few digests would match. |
| Omit the watermarks, or copy them later | Not built. They are the evidence that keeps a sector out of a dispute. |
| **Digests of the fences and layers, in buckets of 16 disks. The predecessors and watermarks of an equal bucket follow as plain numbers.** | Chosen. The requester ends with the same state as before, so no argument about safety changes, except that it trusts a digest of 64 bits, as the comparison of extents does. |

## Results

A disk with one session costs under 6 bytes instead of about 50 (`FenceTransfer.EqualFences*`). Each earlier session adds up to 14 (computed).

In the same scenario, one run each with a load of over 100 on 32 cores, reserved disks stalled for 0.17 s instead of 1.97 s, and met 960 of 960 windows instead of 880. The return cost the server about 0.13 s of CPU time instead of 0.4 s, with its catch-up.

## Open

A server with an empty store still gets all fences from each source.
