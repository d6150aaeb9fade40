# Exceptions to the promises, and contradictions between the documents

The [list of promises](../docs/promises.md) was drawn from the requirements, the README, the changelog and `docs/` at 88abd4d (0.2.0).
The same model-labelled pass found the items below. They describe that commit, and were not checked again, so they are not in the manual.

## Exceptions in the documents that the requirements do not make

"Accepted" marks an exception that the requirements allow.

| Narrows | Exception | Source |
| --- | --- | --- |
| B1 | `fdatasync` must make data durable, and etcd must keep what it committed. | docs/protocol.md, Fault model |
| B1, B3 | Both copies of a sector must not be destroyed before a rebuild. Then reads give `EIO`, or the previous contents if one copy was in a last commit. | docs/protocol.md, Fault model |
| B1 | A store rolled back by under 250 ms, or 15 s if no peer kept running, is not detected. Its partner must be available. | docs/protocol.md, Fault model; docs/simulator.md, A random run |
| B1 | Retained versions must fit the store's reserve and 1,048,576 entries. Otherwise one damaged copy can cost a sector. | docs/protocol.md, Fault model; docs/store-format.md, Space |
| B1 | If the end of the log is unreadable on all partners, the manual repair may lose a last acknowledged write. | docs/operations.md, Replace a failed server or device |
| B1 | While only one machine is up, it takes both copies. Servers of one machine with separate addresses need `failure_domain`. | docs/operations.md, Failure domains |
| B1 | Data is unreachable without the metadata. A restore loses later policy changes and resizes of detached disks. | docs/operations.md, Back up and restore the metadata |
| B1, B2 | After `server abandon`, an unacknowledged write may take effect late. With `--accept-data-loss`, old data or zeros return. | docs/operations.md, Recover from the loss of a last copy |
| B1, B3 | An earlier release takes a torn extent for a lost one and cannot finish a merge. Several fixes need upgraded hosts and servers. | docs/store-format.md, Records; docs/operations.md, Upgrade and rollback; CHANGELOG.md |
| B2 | Monotonic clocks must run within 10% of each other, unless `read_lease_ms` is 0. | docs/protocol.md, Fault model |
| B2 | Attachments that keep `NAME.sock` let a reconnecting QEMU reach a later attachment. | CHANGELOG.md, Socket paths change |
| B1, B2, B4 | Servers, coordinators, managers and etcd are trusted. A compromised host can exceed its limits. A hook key can attach any disk. Plaintext links can be altered. | docs/security.md |
| B2, B3 | QEMU before 10.1 loses requests in flight if the agent is down at a migration's final switch. QEMU before 9.1 never reconnects if the agent dies during the handshake. | docs/vhost-user.md, Protocol, Device |
| B3 | Writes wait while fewer than two servers are up, although one replica survives. | README.md, Limits; docs/protocol.md, Fault model |
| B3 | Server failover (accepted) and server starts need an etcd quorum. | docs/architecture.md |
| B3 | Reads of a disputed sector wait for the failed server. A group waits for one failed server if its merge has a dispute or needs the same base again, if only one server was up since it last had two copies, or with old releases. | docs/protocol.md, Merges |
| B3 | Reads of a torn or damaged last commit wait for the partner. A server with a damaged log serves nothing. | docs/protocol.md, Fault model; docs/store-format.md, Damaged log |
| B3 | Beside a slow server that is not evicted, unreserved writers have stalled for 15 s. | docs/qos.md, Limits; README.md, Promises |
| B3 | The surplus must serve every waiting disk's oldest request in about 6 s: about 2,000 writes of 1 MiB at full size and 89% reserved. | docs/qos.md, Limits |
| B3 | The bound applies to each request only if the disk queues at most 1 MiB. Waits for the disk's own limit or a deep queue do not count (accepted). | docs/audit.md, Promises; docs/scenarios.md, What is checked |
| B3 | Chained failures have stalled for 10.2 s and 16 s, and a full pool for 15 s. Some combinations of a selfish tenant and a failure fail. The audit exempts server faults while groups are degraded. | docs/simulator.md, Results, Directed tests; docs/audit.md, Method |
| B3 | A host's disks wait while its agent is down or its key is reissued. QEMU's default NBD settings fail requests at an agent restart. | docs/architecture.md; docs/security.md, Revocation; docs/vms.md, NBD |
| B3 | During a live migration, a request on the standby host waits for a manager. | docs/vms.md, Live migration |
| B3 | A full pool gives `ENOSPC` from 47 to 89% of the capacity, also in ranges zeroed with `NO_HOLE`. vhost-user writes wait, and fail on a pause, reset or migration. Overwrites wait when a substitute has no room or a server reaches 111%. | docs/operations.md, Space; docs/vms.md, NBD reference; docs/vhost-user.md, Device |
| B3 | A write by another tool makes the VM's writes fail. After a forced detach its I/O waits for ever. | docs/vms.md, NBD reference; docs/cli.md |
| B3 | I/O pauses during a change of `plaintext_data` or of the authority. | docs/operations.md, Edit the cluster file; docs/security.md, Revocation |
| B4 | A delayed client can count more than the limit (1.4% seen). A deposed host cannot recall unread replies. A guest driver without event indexes can exceed a window. | README.md, Promises; docs/limits.md, Limits; docs/vhost-user.md, Guest memory |
| B4 | A request larger than a window's budget completes in one window (accepted). Under an aggregated policy that already applies above the disk's share. | docs/limits.md, Limits; docs/policies.md, Limit and bandwidth |
| B4 | A changed limit applies only once it reaches the host. An agent that cannot save its state restarts with the old policy until it reaches a manager. | docs/limits.md, Limits; docs/operations.md, Full or failing file systems |
| B5 | A pause of over 150 ms of a client, host or server misses windows. Machines short of CPU time miss a few percent. | README.md, Promises, Limits; docs/qos.md, Limits |
| B5 | A reservation that equals the limit is owed 99%, and a pause of about 40 ms misses. | docs/limits.md, A reservation at the limit |
| B5 | A disk misses if its latency exceeds its depth over its reservation: 8 ms for 16 requests at 2,000 IOPS. The requirements excuse this only at idle-pool latency plus 0.5 ms. | docs/qos.md, Limits; docs/limits.md, Unmet reservations |
| B5 | No group moves for load. A disk with a hot stripe misses, as do several whose hot stripes overload one server. | docs/qos.md, Device scheduler, Limits |
| B5 | A slow server stays if another machine is out, a rebuild runs or room is short. One with twice its peers' load, or a device above a sixth of its speed, is not detected. A tenant can keep a slow CPU in the pool. | docs/operations.md, A server is out for its slowness; docs/qos.md, Limits |
| B5 | Without an etcd quorum, a slow server stays and a healthy one cannot rejoin, so reservations are missed. | docs/qos.md, Limits |
| B5 | The capacity ignores host and coordinator bottlenecks, sees CPU and network limits only under load, lags by minutes, and can be much too high (21 times in one case). Admission accepts totals that do not survive a machine's loss. | docs/capacity.md |
| B5 | An aggregated policy with a limit needs the manager for its reservation. A miss from a bandwidth share is not reported. Beyond 1,024 policies per host, disks keep even shares. | docs/policies.md, Aggregated policies |
| B5 | Some small misses have no event. At a bandwidth cap, a disk can fall two requests short without one. A host that never returns leaves only `reservation_unknown`. | README.md, Promises; docs/limits.md, Accuracy |
| B5 | Misses are lost with an agent that cannot save its state. Only the latest 10,000 such events are kept. `reservation_unknown` needs a leader. | docs/operations.md, Full or failing file systems; docs/monitoring.md, Events |
| B3, B5, B6 | 1.2 million units/s is shown only in the simulator. The runs on 425 and 992 machines broke B3 and B5, and were not repeated. | README.md, Limits; docs/scale.md |

## Contradictions

| # | One statement | The other |
| --- | --- | --- |
| 1 | "No guarantee waits for the manager" (docs/architecture.md); a dead manager "costs no guarantee" (docs/qos.md). | An aggregated reservation can be unmet with `manager_unavailable` (docs/policies.md), and I/O on a migration's standby host waits for a manager (docs/vms.md). |
| 2 | Where skew fills a node, the floor falls to half (CHANGELOG.md). | The budget yields up to three quarters of it (docs/qos.md, The floor and guaranteed rates). |
| 3 | In an overload, reservations share 93% (CHANGELOG.md). | The surplus can grow to 50% of a device (docs/qos.md, Device scheduler). |
| 4 | "Managers and coordinators write no file" (docs/operations.md); a coordinator has no durable state (docs/architecture.md). | Every node keeps a copy of the revocations in its `state_directory` (docs/security.md, Revocation). |
| 5 | The store's file "is sparse" (docs/store-format.md, Space). | A server allocates the whole file at its start (CHANGELOG.md; docs/operations.md). |
| 6 | A failure during a rebuild or catch-up "no longer stalls disks" (CHANGELOG.md; docs/protocol.md, Fault model). | Three cases make a group wait for one server (docs/protocol.md, Merges), and docs/audit.md exempts such faults. |
| 7 | Until `finalize`, every node can go back (CHANGELOG.md; docs/operations.md). | A server that has just reported torn sectors must not (docs/store-format.md, Records). The rollback steps omit this. |
| 8 | The changelog's steps follow `finalize` (docs/operations.md, Upgrade and rollback, step 5). | Fixed socket paths must be changed before it (CHANGELOG.md). |
| 9 | "Both earlier releases" (docs/operations.md). | CHANGELOG.md lists one. Other passages name 0.1.0, d64d0fd and 6332a21 without saying how they relate. |
| 10 | Every attachment has two sockets, and its path never returns (docs/vhost-user.md; docs/vms.md; docs/cli.md). | Before `finalize`, vhost-user is refused and attachments may get `NAME.sock` (docs/operations.md). |
| 11 | After a forced attach elsewhere, the old VM's I/O waits (docs/vms.md, QEMU without libvirt). | It gets `EIO` (docs/vms.md, NBD reference), or errors and then waits (docs/vhost-user.md, Device). |
| 12 | An error "changes nothing" (docs/cli.md). | Without a manager, `config generate` writes the files and fails (docs/security.md, Revocation). |
| 13 | "Every procedure works under load" (docs/operations.md). | The same page stops VMs for a new `socket_directory`, and I/O for `plaintext_data`. |
| 14 | With fewer than two servers, "writes wait" (README.md; docs/deployment.md). | "I/O waits" (docs/protocol.md, Fault model). Whether reads continue is unclear. |
| 15 | "Overwrites no longer get `ENOSPC`" (CHANGELOG.md), and they continue in a full pool (docs/vms.md). | A 0.1 host refuses them at a store's capacity (docs/protocol.md, Space), and they can wait (docs/operations.md, Space). |
| 16 | `capacity_iops` "changes only after minutes" (CHANGELOG.md). | A first limit applies after 5 s, and a down server stops counting at once (docs/capacity.md). |
| 17 | A host is trusted only with its own disks (docs/protocol.md, Fault model). | Its hook key can attach any disk (docs/security.md, Identities). |
| 18 | P3 "held with 400 hosts", with two known breaks (README.md). | It has not held on hundreds of machines, with stalls up to 99 s (docs/scale.md). docs/simulator.md adds stalls of 16 s and 15 s. |
| 19 | P5 is broken by "up to a few percent" of windows when CPU time is short (README.md). | Such runs met 62.7%, and 0 to 24% (docs/scenarios.md, Results on one machine). |
| 20 | The profile keeps every promise "scaled down on 20 machines" (docs/scale.md, introduction). | One of those runs met 29,939 of 30,513 windows (docs/scale.md, On 20 machines). |
| 21 | A host has 2S data connections, and a server 2H from hosts (docs/scale.md, Growth). | Each of the two routes has two connections (docs/protocol.md, Traffic classes; CHANGELOG.md). |
| 22 | After a failed host, the next owner waits 2.2 s, or up to 6 s with a low limit (docs/operations.md, Full or failing file systems). | A limited disk waits at least 3.3 s (docs/limits.md, Limits). |
