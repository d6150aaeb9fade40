# Planned restarts

## Problem

Every stop was a failure. Substitutes began to copy the server's groups at once, up to 66 TiB for a machine, and threw that away minutes later.
Each restart also doubled the next rejoin delay.

## Options

| Option | Verdict |
| --- | --- |
| Keep the server a member, and let writes wait or go to one copy. | Breaks P3 or P1. |
| Delay every rebuild by some minutes. | A real failure then has one copy for longer, and small pools rebuild in less than that. |
| A flag that the operator sets beforehand and clears afterwards. | It is forgotten in both directions, and a reboot sets none. |
| **Leave as in a failover, with a timeout in the entry.** | Chosen. It adds no member state. The substitutes are ordinary ones that only copy the fences, as they already did for a merge, so the merge with the returning server covers the loss of the partner meanwhile. |

- **The server commits its own leave** on SIGTERM, before it exits, so no manager is needed and no request waits for a timeout. In the simulator the longest stall is
  0.08 s for 12 of 192 servers. It gives up after 3 s, or [30 s in a large pool](large-pools.md): a shutdown of the whole pool must not hang, and the alternative is only an ordinary failure.
- **The command exists for what SIGTERM cannot do:** refuse, take a machine out in one map change, and allow hours. The running process must then stay out, and
  the next one must return. The incarnation in the entry tells them apart.
- **The timeout is a duration,** which each server counts from when it saw the entry. A calendar time would make a rebuild depend on clocks. A restarted
  observer starts anew, but one server that kept running suffices.
- **Moves for space pause meanwhile.** A substitute counts the whole group as needed space, and would move its own groups away for data that it never copies.
