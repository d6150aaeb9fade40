# Fewer packets on connections that carry few requests

## Problem

At full size, each pair of a host and a server exchanges about 20 requests a second. A tunnel or a virtual network card costs CPU time for each packet.
With 400 synthetic hosts at 7,000 requests/s, a request took 2.84 TCP segments, where 2 are needed.

## Bare acknowledgments

A server's reply carries the acknowledgment of the request. The host's kernel waits up to 40 ms for data to carry that of the reply. After one such timeout, it acknowledges the following replies at once.

| Option | Segments per request, two runs each |
| --- | --- |
| unchanged | 2.84 |
| `TCP_QUICKACK` cleared before each send | 2.55 |

[An earlier attempt](server-allocator-and-prefetch.md#light-load) gained as much, and was dropped for its system call on every send. The call is now made only after 20 ms without a receive, so a busy connection has none, and a server has none for a prompt reply.
The rest are the timeouts themselves, which no socket option lengthens. With an MTU of 1,500, only the replies to writes gain, because a read's has several segments.

## Notices of the load

A server told a host of a change of its queueing delay when that host's next request arrived, in a packet before the reply. Two small segments also make the kernel acknowledge at once.
On a noisy machine the delay may change at each of the four reports a second, so by count up to a fifth of such a connection's requests took two more packets. The notice now follows the next frame in the same packet. This was not measured by itself.

## Left

By count, for a server of a pool with 400 hosts: up to 400 watermarks a second with their answers, and 160 to 312 heartbeats in each direction. With their acknowledgments they are about a tenth of its packets.
