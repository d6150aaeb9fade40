# Leader election, failover and restore

## Election without etcd leases

Debian's etcd 3.4.23 can revoke a live lease and lose watch events. The leader therefore rewrites one record in every
transaction, on the condition that it is unchanged, and followers poll it. The same chain fences a deposed leader and
tells whether a transaction that timed out was applied. The cost is one transaction at a time.

## Finding the leader

The first design (up to 9687561) tried one manager at a time, and followers answered with a hint and closed. It worked
with three hosts. With 1,000 synthetic hosts, the new leader logged 2,843 connections that hosts had given up on: each
attempt was a TLS handshake, and they came faster than it could answer.

Now a node without a leader connects to all managers once and waits. The winner greets the connections it has.

| From the kill until every flow is `ok` | One at a time | All at once (54fc48a) |
| --- | --- | --- |
| 400 hosts, 12,000 disks, alternating runs | 4.4, 12.4, 3.9 s | 3.1, 3.1, 3.0 s |
| 1,000 hosts, 120,000 disks, separate runs | 15.6, 23.5 s | 13.1 s |

The load average was 43 to 130 on 32 cores. In the 23.5 s run, 10.6 s passed before the new leader had loaded the
catalog; followers keep no copy. In the simulator, grants resume 2.0 to 2.3 s after a crash and 2.1 to 2.7 s after a
pause, plus the 350 ms that a new leader waits for rates.

A test also showed that a new leader admitted reservations as if all reserved I/O were reads. The leader record now
carries the mix.

## Restore

The first restore (7469ba2) raised every attach epoch and revoked the earlier ones. That is safe, but it fences every
running VM, returns a moved disk to its old host and forgets disks created after the backup, whose data is intact.

Since 9687561, a restore only sets a floor for future attach epochs. Hosts list their attachments, and a token's HMAC
proves each one. No new token is issued, so a host with an old attachment cannot fence the real owner. A disk that was
created after the backup and is detached is still lost; recovering it needs a listing from the servers.

A manager that ran on an emptied etcd created a new pool, and every server exited on seeing its identifier. Running
servers and coordinators now ignore a pool that no server has joined, and its manager serves no host.
