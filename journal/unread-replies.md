# Clients that do not read their replies

## Problem

Every NBD connection could always have one request of any size, so that no client could block another. That is
32 connections of 32 MiB, or 1 GiB per disk, outside both shared budgets.

Five disks with 32 connections each that request 32 MiB reads and read nothing; the agent's resident set, one run each:

| | Before | During | 20 s after the clients exit |
| --- | --- | --- | --- |
| 6332a21 | 24 MiB | 4,911 MiB | 3,835 MiB |
| now | 26 MiB | 486 MiB | 30 MiB |

## Options

| Option | Drawback |
| --- | --- |
| one budget for the agent, with a queue | A few stalled clients stop every disk. |
| the same, and close the stalled clients | A throttled write holds 32 MiB for 41 s at a limit of 100 without any stall, so waits have no bound. |
| stream a large request in pieces | A simple reply cannot report an error after its first byte, and the limiter charges whole requests. |
| **each disk owns one largest request** | The bound grows with the disks: 256 MiB plus 40 MiB each. |

Only the last was built. Connections of one disk can now block each other, but only for requests beyond 256 KiB, and
they can already overwrite each other's data. A connection that holds nothing gets the next free memory. One that has
been stalled for 5 s is closed only when another needs its memory, so a paused VM keeps its connection.

The C library keeps freed 64 KiB buffers that lie below any live block. `malloc_trim` returns them, after four checks
in a row, 2 s apart, have found over half of the heap unused. Servers do not check: `mallinfo2` walks every free list.

## The other roles

| Role | Found | Now |
| --- | --- | --- |
| server | It stops reading at 16 MiB, but ran the rest of a 256 KiB receive: 3,000 reads of 64 KiB, or 10,000 copies of the map. | It defers those frames. |
| server | no bound on one host's connections | 32 |
| coordinator | 1 MiB per direction of a relay, but no bound on one host's relays | 8 per server |
| manager, control links | closed at 8 MiB | unchanged |
| manager, API | 512 clients, each with one response of up to a few MiB, for 60 s; an idle connection kept its last buffer | 64 MiB in all; the oldest is closed |

The server's first fix (33c90bd) gave a connection up at 64 MiB of unsent replies. Its resident set still grew by 187 MiB in one run,
because the send queue doubles, and a healthy host behind a slow network could have reached the limit.

A host that misbehaves on purpose can still take 32 times 16 MiB of replies and 16 MiB of an incomplete frame on a server.
The replies to 2,048 admitted block status requests count only once they exist.
