# A host's cost does not depend on the number of servers (GROW-1)

## Problem

At 004b6fa a host had four connections to each server, pinged two of them every 2 s, and got every notice on all four. In `scenarios/local-fleet.toml`
(400 agents and 16 servers on 32 cores) two of three starts never served the load. 99 agents that started together opened about 200,000 connections in 100 s where 6,435 were needed.

Three rules fed that overload. A route closed after 3 s without an answer, also in the middle of its handshake. It was opened again at once. And from 1 s on, a forwarder was added every
400 ms, at two more handshakes each. The simulator had passed all of it, because its handshakes were free.

## Design

[The manual](../docs/protocol.md#routes) has the rules. The reasons:

- **Convergence comes from not abandoning work.** If no handshake is replaced and none is added, the total is fixed and a FIFO queue finishes it. The network therefore tells its callers whether the
  peer's machine has accepted a connection (`is_handshaking`), and only its own timeout ends a handshake. A frozen peer, or a path that drops large packets, looks like a slow one. Waiting requests
  therefore get another route after 3 s, beside the first. That is a cost: a redirect to a frozen coordinator used to move on after 400 ms.
- **The limit of 64 handshakes is in the host, per first hop.** A limit in the socket layer was rejected on paper: 400 relays to one frozen server would hold all of a coordinator's slots.
- **Forwarders to a server that is not running are rationed per host.** Otherwise hosts that start before the servers keep the coordinators busy with handshakes. A firewall can refuse
  like a dead process, so one success lifts the ration for 3 s.
- **An idle connection costs memory, not CPU time,** once nothing is sent on it. Routes are therefore opened on demand and never closed for idleness.
- **One overdue ping proves nothing about a network.** It used to start a ping to every server, once a second, which grows with the overload that causes it. Now any answer on the same first hop
  refutes the suspicion, and two other servers are asked before all are. They are any two servers, not two machines, because a local pool has one machine. A dead machine of twelve servers can cause a needless round.
- **TCP keepalive replaces the servers' sweep** for idle direct connections. It was already on. A frozen host answers keepalives, so the sweep remains for a connection that owes a frame.
  Servers of 0.2.1 still close silent connections, so hosts ping every 10 s until the upgrade is finalized.
- **Watermarks and `follows_silence` are unchanged.** A watermark travels in a ping of its own, which a write causes.

## Results in the simulator

`connection_cost_test.cc`, with the routes and notices of 004b6fa and with the new ones. A handshake costs 100 ms at each end in the last four rows, which have 40 hosts and 4 servers.

| Measure | 004b6fa | Now |
| --- | --- | --- |
| frames per second between an idle host and 8; 32 servers | 12.8; 102.4 | 8; 8.4 (one map request) |
| its frames in the second after the crash of one of 24 servers | 94 | at most 20 |
| handshakes in 20 s after idle hosts start together; 200 are needed | 2,828 | 200 |
| the same with one busy disk each | 2,946 | 517 |
| their longest stall | over 19 s | under 10 s |
| handshakes in 5 s while no server runs | 1,480 | at most 440 |

## Other costs that the profiles showed

**The key exchange.** A server spent 3.9, 4.5 and 4.4 ms on each handshake, although the operations of P-256 and X25519 add up to 0.5 ms. The test machine's OpenSSL configuration prefers
P-384, for which OpenSSL 3.0 has only generic code. With X25519 first it takes 1.4, 1.3 and 1.6 ms (alternating runs on a busy machine; CPU time of the handshake threads). OpenSSL's own default
is X25519, so **this gains nothing on a machine with the default configuration,** and it inflates any comparison with 004b6fa on the test machine.

**Opening sessions.** After a restart of 75 agents and 16 servers, `SessionOpener::review` had 32% of all samples. Each reply made it scan the disk's 480 unfenced groups, and a starting server refused each
disk every 50 ms. It now checks only the groups of the server that replied, and refusals back off to 800 ms: a server that cannot join gets under 12 opens per disk in 4 s instead of 80. The share fell to 13%,
most of it for the scan after each new map.

**The launcher** forked once per node, and spent 46% of its samples on copying page tables. It now uses `vfork`.

## Wrong guesses

- **"Only hosts with recent requests need the notice of a map change."** Ten cases of `Limit/LateServer` failed. A host that had waited 6 s for an eviction learned of it from its next ping, 170 ms late. The evicted server
  started in that gap, which cost a limited disk a wait of 6 s. Now any frame in the last 2 s counts. Every host's own pings then subscribe it to about eight servers.
- **"Handshakes are what is left of a restart."** Making them three times cheaper did not shorten the fleet's recovery (13.5 and 12.7 s before; 17.6 and 11.7 s after, on a noisier machine). The sessions and the launcher were.
- **"Established connections need a lower priority for the handshake threads."** Not built: the other host of the GROW-1 script waited 0.3 s without it, and a coordinator on one saturated core would
  then take far longer to accept redirected hosts.
