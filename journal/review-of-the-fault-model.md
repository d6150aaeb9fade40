# Review of the assumptions that three fixes added to the fault model

The fixes of [STALE-22](STALE-22-replay-log-ends-with-leader.md), [VM-54](VM-54-ambiguous-reconnections.md) and [VM-58](VM-58-overtaken-read.md) removed their rows from the
known issues, and each added assumptions to the [fault model](../docs/protocol.md#fault-model). This model-labelled review is independent of those changes.
It compares f2b0da5 with aabd33b9, and is from reading alone: the review reproduced no case. `tests/simulation/replay_log_loss_test.cc` has since given a stale read for STALE-24 and for each of the three cases of STALE-23.

An assumption is a **limit** if two histories give every reachable node the same input, and the promises require different replies. If a node that still runs has the missing
information, or could have kept it, the assumption is an **open bug**, however rare. [STALE-21](STALE-21-replay-log-ends-with-agent.md) made that mistake before.

| Fix | Assumption | Verdict |
| --- | --- | --- |
| STALE-22 | The host does not lose power within a second of the servers. | Limit, with two durable records per write. The length of that second is a choice. |
| STALE-22 | The host is not silent while another takes its disk. | Limit |
| STALE-22 | The agent does not end within that second without a `.replay-log`. | **Open: STALE-23** |
| STALE-22 | The host does not lose `.replay-log` while it can save no state file. | **Open: STALE-23** |
| STALE-22 | The log does not drop the write at its limit. | **Open: STALE-23** |
| STALE-22 | Unstated: the host notices the failure of any of its writes' servers within a second. | **Open: STALE-24** |
| VM-58 | An NBD client sends all its resends before it gets a reply. | Limit |
| VM-54 | No other connection of the same process takes a reconnection's turn. | Limit |
| VM-54 | No other process of the same user does, outside the agent's PID namespace before Linux 6.9. | VM-59, [fixed later](VM-59-unidentified-clients.md) |
| VM-54 | Unstated: P3 allows an error for a writer whose reconnection is ambiguous. | Partly a limit. **Open: VM-60** |

Each fix made the set of failing histories smaller. None of the stale reads or lost writes below is a regression; VM-60's errors are the price of one fix.

## The replay log

Every case also needs a server that starts from an image without an acknowledged write, while its partner is unavailable.

**The two limits.** In history 1, A and B acknowledge W, all three machines lose power, and A starts from an image without W. In history 2 they lose power just before W.
Without a third durable record, only B differs. P3 requires a read to complete without B in history 2, and P2 forbids the same reply in history 1. A silent host is as unreachable as one without memory.
The proof covers only the time until a third record can be durable. A durable write on the host before each acknowledgement would close the first case, at the cost of
that write's latency. The assumption is narrower than at f2b0da5, which excused a reboot at any later time.

**STALE-23.** The manual said that three more faults "equal a host's loss of power". The proof applies to none of them, because the host keeps its memory. The first and the last
were in STALE-22's row or on the same page before, and promises D4 and D19 have no such exception.

| Case | What could keep the information |
| --- | --- |
| The agent ends before the write is saved, and the socket directory was full or deleted. | The socket holder outlives the agent, and already keeps memory files. A stop by SIGTERM could also save the whole log; `ReplayHandover` saves only the writes at risk at its last tick. |
| No state file can be saved, and `.replay-log` is then lost. | The agent knows that the write is at risk and that the save failed. The manager stores such writes in etcd, but gets them only for a released or standby disk. |
| The log drops its oldest writes, above 196,608 of them. | The claim that only a stop of all writes avoids this is wrong. The highest dropped commit count of each server and incarnation takes constant space. A server that restarts below it has been rolled back, and its reads could wait for the partner. |

At 40,000 writes/s the log overflows after 5 to 7 s without etcd (computed).

**STALE-24.** `ReplayLog::take_recent_servers` returns the servers of the newest write only. Let a host write to A and B, then to C and D, and become idle. A and B fail silently.
C and D answer their pings, so the first write is at risk only once the map or `RouteMonitor` has shown both failures. An eviction takes at least the failure timeout of 1.1 s, and the monitor
pings one server every 250 ms. A power loss of the host in between is later than the second that D4 excuses. A failure of the whole pool is not affected, because overdue pings
start a round to all servers. The fix's entry rejected pings to every server with an unrecorded write for their cost, which is a trade-off and no proof.

## Resends

**VM-58's assumption is a limit,** even for one connection. The agent has put the reply to W1, with the value 1, into the socket, and then it and its holder end. The client reconnects and sends a read R,
a write of 2, a write of 1 and a last read, each after the previous reply. If it had read W1's reply, all are new: R must return 1 without waiting, and so must the last read.
If it had not, the write of 1 is the resend. R = 1 then puts W1 before the write of 2, and the last read must return 2. The input is the same.

The agent could know of some writes that they never got a reply. Holding reads for their resends would still wait without bound for a client that has given up.
Whether QEMU's client always meets the assumption was not checked. The known issues now mention it beside VM-30.

## Write access

**Within one process it is a limit.** A writer's connection closes, and two connections of its process write in turn. If the first is the reconnection, P3 requires both writes to succeed.
If the second is, D11 requires its refusal. Nothing in NBD's handshake or in the socket tells them apart.

**VM-59.** For two processes, the same argument holds only because the agent runs where it cannot identify them. VM-54's row named this case, and it remains on Linux 6.1, which Debian 12 has.
A former writer's resend can then replace a newer client's acknowledged write. The product accepts that deployment without a warning. It could take the peer's identity from a process in the
machine's PID namespace, issue one socket or export name per client, or refuse NBD there. The packaged agent runs in the machine's namespace, and is not affected.

**VM-60.** If a process had both a writer and a former writer, the agent must refuse both reconnections, and data goes before availability. That still breaks P3, so it needs a row.
Two more refusals have no proof: the leftover entry of seed 450,328, which the test allows, and the rest of VM-57, with a connection of another process in between.
