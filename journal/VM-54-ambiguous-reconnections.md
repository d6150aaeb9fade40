# VM-54, VM-57: reconnections that the agent cannot attribute

The [stored rank](VM-54-write-access.md) left two holes for NBD connections that must reconnect, and had one regression.

| Case | What happened |
| --- | --- |
| The client is outside the agent's PID namespace. | Its name was a pattern, which got no entry. Its reconnection was a new connection, and could write. |
| Another connection of its process had taken the access. | A reconnection ranked no lower than a writer of the same process. |
| VM-57: a process drops a connection with a write in flight, and opens another. | That one inherited the dropped age, and lost to an older connection of the process. |

The last two pull in opposite directions: in both, a process's new connection follows a closed one that has lost the access. What separates them is who closed it.
A close by the peer is the documented way to get the access back, so it counts against other processes only. A close by the agent or the holder is no act of the peer.

## Identity outside the PID namespace

| Source | Result |
| --- | --- |
| `SO_PEERCRED` | The process id is 0. |
| `SO_PEERPIDFD` | Needs Linux 6.5, and before 6.9 all pidfds share one inode. From 6.9 on the inode is unique for the boot. The agent checks for pidfs with `fstatfs`. Run on 7.3; Debian 12 has 6.1, and gets the fallback. |
| the export name as a token | Not built. The client chooses it, so it protects nobody by default. |
| the peer's socket inode, cookie, groups or security label | New for each connection, or shared by many processes. |

The inode names the process only in the write access. The socket guard still admits by the user's pattern, because it cannot see the exit either, and must admit the next VM.
Such entries never expire, so the table keeps 256, and drops those of readers first. Without pidfs, all clients of one user count as one process.

## Several connections of one name

| Option | Result |
| --- | --- |
| The first reconnection that writes is the writer. | The earlier expected failure asked for this. But it may be the former writer, which then repeats a write and locks the real one out. |
| Refuse every connection that may continue any connection without the access. | A reader beside a writer is common, and the writer would get errors after each such restart. |
| Keep an entry until the attachment ends, since no reconnection proves that it is the expected one. | The only rule without an assumption. By reasoning, on Debian 12's kernel a VM would get errors at the second restart of an agent in a container. |
| **Count the connections that have sent a write. If one has lost the access, refuse as many reconnections.** | Chosen. The [fault model](../docs/protocol.md#clients-that-cannot-be-told-apart) has the rest, with its proof. |

The price is an error for the rightful writer, if its process also had a former writer open when both the agent and its holder ended.
A process that gives up an NBD writer while no agent runs, and then writes through another connection, also has its next NBD connection refused. The history recorder does that, since a disk's clients share a process:
seed 41001 of `restarts` had two such connections. Its checker now allows one refused connection for each close that the agent cannot have seen. Seed 31011 of `stalls` (VM-57) passes without that allowance.

The agent learns which reconnection is a writer only at its first write. Until then the mark "has written" is a token that one of the reconnections carries.
I got its handling wrong four times. A random search over four clients of one name (`NoFormerWriterRegainsItAmongClientsOfOneName`) found each:

| Seed | Mistake | Correction |
| --- | --- | --- |
| 277 | A reader's reconnection took the entry of a writer that was still in the holder, which then arrived without its mark. | The memory file has the mark too. |
| 7,921 | A reader closed with the token, after the writer had reconnected without one. | It passes the token on. |
| 271 | The token passed to an entry with a lower serial number, which looked like a lost access. | It passes only between connections with the same access. |
| 68,301 | The token of the former writer was used up first, and the remaining one allowed writes. | A reconnection takes the newest token, also from an open connection. |

Two more seeds showed a leftover entry, which refused a new connection once after another process had written. A third, 450,328, needs several restarts that mix transfers and reconnections.
My correction of it let a former writer write at seed 81,714, so that refusal stays, and the test allows it. Seed 10,073 was outside the fault model, which first named only writers' reconnections.
The test runs 10,000 seeds for each kind of name. One run of 1,000,000 each passed.

A [review](review-of-the-fault-model.md) lists what remained as VM-59, which was [fixed later](VM-59-unidentified-clients.md), and VM-60.

## VM-57

The first idea, to take the largest age of the process's open connections, reopens VM-54: an open reader would lift the resend above another process's write.
The age now rises only over consecutive connections of the same process. With a connection of another process in between, the new one is still refused once.

## Cost

One more replacement of the `.writer` file at a connection's first refused write, and one store to the memory file per NBD write. Neither was measured.
