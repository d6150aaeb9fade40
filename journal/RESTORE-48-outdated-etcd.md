# RESTORE-48: An etcd that returned to a snapshot ended exports and purged a live disk

- **Found by:** an independent test of the admitted faults on processes (model-labelled). A later test of restores showed that
  `disk detach --force` then succeeded and fenced nobody.
- **Symptom:** three of four clients were disconnected, a recovered disk was purged at the end of its former retention, and health was `ok`.
- **Cause:** The pool id was taken as proof of one history. Hosts accepted any leader epoch that was not lower than one in their memory.
  Servers applied whatever followed their cursor in etcd, and a reused leader epoch put new revocations below that cursor.
- **Fix:** No read returns metadata that is older than what the node had seen when it sent that read.
  - The leader record lists its last 16 terms: epoch, nonce and number of changes. A position is in that history if its term has the same nonce and at least
    as many changes, or precedes a restore (`includes_term`).
  - `HistoryGuard` wraps the etcd client of every server, manager and coordinator. Each read is one transaction that also returns the leader record. A read of the
    map must also not be older than the node's map, or have other processes in the same epoch. A failed check makes the client try the next endpoint.
  - The node then marks that leader record by compare-and-swap. Nodes that have seen less refuse it too, so they commit no second map of an epoch, and no manager leads.
  - Hosts get the position before each message that depends on it, and check the greeting. They cannot mark etcd, because a host is not trusted.
  - Servers save the position with their map, and hosts in their state file.
- **Options that failed:**
  - Comparing only counters, by reasoning: the new history overtakes them, and a reused epoch looks like the old one. Hence the terms and their nonces.
  - Checking the leader record by a poll of its own, by reasoning: a purge could be read first, or from another endpoint.
  - The first version kept the position of the read that precedes the opening of the store, and so ignored the older one in the label.
    `PurgesNoRecoveredDiskAfterAPowerLossOfThePool` failed.
  - Remembering every term. A second tester let a manager win an election in the reverted etcd, and then started etcd with its current data, which the nodes marked as
    lacking that term (`current_etcd_is_marked_outdated.py`). Nodes now remember the last term with a change, and a manager or coordinator forgets a position in a marked history.
    A server or host that has followed a change in the reverted etcd still refuses the other one, which lacks that change.
- **Tests:** `ElectionInOutdatedEtcd` has that election. `EtcdSnapshot` reverts etcd to a random point of a random history, restarts a random set of roles, and restores. `OutdatedMetadata.*` has the purge, the detachment and the older map.
- **Cost:** Such an etcd stops administration, server failover and server starts until `metadata restore`, even if its map was current. Each read returns up to about 400 bytes more.
  A server saves its map at most once a second while the catalog changes. All fields are ignored by 0.3.0.
- **Limits:** Nothing detects the loss of a change that no reachable node remembers. A node that has missed over 16 terms cannot check the history.
