# Upgrades that can be undone, and certificates that renew in place

## Problem

Found by upgrading a running pool from 6332a21 to d64d0fd as a new user would. No guest got an error, but:

- Both programs printed `0.1.0`, and nothing listed the nodes' versions. A revocation reported success while old servers served the revoked host.
- An agent that was rolled back served `NAME.sock` instead of the socket with a generation, so its VMs hung at health `ok`.
- The changelog said to set `rebuild_reserve = false` first, and 6332a21 refuses that key. Without it, a pool that was 75% full got `ENOSPC`.
- Certificates expired without a warning, and a restarted agent's disks then hung.

## Where the pool's version is

It is a field of the cluster map, because servers and hosts get the map without a manager, a metadata restore takes it from
the servers, and both old releases copy unknown fields. Only the options in bold were built.

| Option | Drawback |
| --- | --- |
| switch features on once every node reports the new version | The last restart would be the point of no return, before anyone has seen the new version run. |
| a key in the cluster file | Old nodes refuse the key, and it takes a restart of every node. |
| **a field of the map, raised by a command** | One more step. |

One flag was not enough. A pool of d64d0fd already has generations and the rebuild reserve. Switching them off until the
finalization would let a fenced VM back in, which that release had fixed. Neither release reports anything that tells them apart, but only
d64d0fd stores a capacity record. The first new leader looks for it, and stores version 1 or 2.

Gating the reserve's share was not enough either. d64d0fd also refuses new data while a rebuild *would* fill the servers, which in a
full pool is during every server restart. That rule waits for the finalization too.

A link from the new socket name to `NAME.sock` would have needed no gate. But d64d0fd cannot bind over a link, and 6332a21 never removes it.

The store needs no gate: its new records are ones that the old releases ignore, which `test_store_format.py` checks in both directions.

## Learning the versions

Hosts, servers and coordinators send theirs as the first message to a leader. Any other first message means 0.1.0, so no timeout is
involved. Followers have no link to the leader. A record in etcd would outlive a rollback, because an old manager does not remove
it. The leader asks their API instead, as it already probed etcd. An old manager answers a manager's certificate with 403, which identifies it.

## Certificates

The expiry in a peer's TLS handshake needs no report, but a control link lives for months and would show the replaced certificate, and
never the one for etcd. Nodes report the earliest expiry of their files instead. The probes of etcd members use a new connection each time.

A renewal keeps the key, so OpenSSL's certificate callback can swap the certificate alone, with no second context. A signal to
reload would be one more step on 400 machines, so nodes compare the files every 2 s, on a thread of their own in case the file system hangs. libcurl and
etcd read their files for each connection already. A new certificate is checked first, so a wrong or half-copied file cannot cut a node off.

One event names all expiring certificates. A pool's certificates are issued on one day, so an event for each would displace the others.

## A reused flag returned zeros

The query for changed blocks took bit 2 of a block status, which looked free. Release 0.1.0 sets that bit on every request of a flow that is
behind its reservation. A new server then listed no range, and QEMU, which asks for the block status before a read, returned zeros for data.
The upgrade test failed in about one run of eight, right after a server's restart. The first guesses were the catch-up and the merge of
tombstones, but the logs of all four stores had the right entries. Every failure was on the reserved disk. The query now needs a second bit that
this release never sets, and a test keeps a released host behind its reservation. A retired bit is not free while its release is supported.
