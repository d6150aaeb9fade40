# Destructive steps, and what each verifies first

Every step in `src/` that drops, formats, forgets or overwrites something durable. The list comes from a search for
the store's mutations, etcd deletions and file system calls, and from reading their callers. Two questions were asked
of each: does it act on a name that can be reused, and does it act on an absence that nobody has verified? The review
is model-labelled.

## Data on the servers

| Step | Verifies first | Finding |
| --- | --- | --- |
| write or trim of a host | token, fence and group epoch, all by the disk's random id | none here; the export's name was reusable, see the next table |
| in-doubt repair overwrites a range | reads a complete member under the new fence | a corrupt, unacknowledged version replaced an intact one; fixed with the media errors |
| synchronization overwrites or erases an extent | the source is a member in the same group epoch; the session is superseded | epochs and server names repeat in another pool; **fixed**: peer messages carry the pool id |
| `drop_group` | the server is up and no member or home, and two complete copies have been up for 30 s | none: a stale map can only list this server in more groups than a newer one that it has served |
| `drop_disk` | a revocation with the disk's random id | was read from any etcd; **fixed**: etcd is read once it has shown this pool |
| compaction frees a segment | its live pages are durable elsewhere | none |
| format of a blank device | the first 128 KiB are zeros | none: without the superblock's salt the rest is unreadable |
| format of a damaged store | no longer done | it destroyed the only intact copy after a transient error; **removed**, see `review-of-safety-fixes.md` |
| a store joins as a server | store id and durable position in the map | another server's store was accepted; **fixed** by `check_store_server` |
| the saved map is replaced | same pool, higher epoch, after this process's join | none |
| a device file is created | it does not exist; the join then treats the store as empty | none, but it made a "blank" server; see the pool's creation |

## Steps added with the media errors, range requests and placement by capacity

| Step | Verifies first | Finding |
| --- | --- | --- |
| an unreadable end of the log is truncated | the error has lasted 10 s | a rollback of one commit, which the partner corrects |
| a lost marker replaces an extent | no witness has a version that can stand in | **open**: an intact copy that is in doubt can be discarded |
| a zero skips a range | the session's own allocation map, after one step has proved the ownership | the map missed the writes that waited for space; **fixed** |
| a zero of a hole in a full pool becomes a block status | the same map, in the group's order of writes | none |
| repair zeroes an in-doubt range | a hole on a complete member, under the new fence | none: a lost extent counts as allocated |
| tombstones are merged across holes | a complete member; all are confirmed and below the request's watermark | none |
| a write is acknowledged | `kOk` from every member | none: a credit has its own status, which the link consumes, and a write without data stores nothing |
| a full server gives up a partial copy | it is no full copy and not the successor | none |
| copies on one machine move apart | every group has two complete members; the old one leaves after the new one is complete | none |
| `drop_group` above 80% usage | two complete copies, and 8 s since the join, at which the members retry their repairs | it does not ask whether the members have repaired their markers; the retention time is the only protection |
| a restored record is deleted | a server remembers the disk's deletion | none: the data is already gone |

## Hosts

| Step | Verifies first | Finding |
| --- | --- | --- |
| a complete update releases the disks that it omits | the sender leads, with the highest epoch | any pool's manager could; **fixed**: pool id in the greeting and the state file |
| a refused session is stored as fenced | a server's answer | a server of another pool refused the token; **fixed**: sessions and maps carry the pool id |
| an export takes a socket path | nothing listens there | the path was the disk's name; **fixed** by export generations |
| a socket is unlinked | the path is this export's, or refuses connections | none |
| the state file is replaced | a lock, and the host's name in it | none |

## Metadata

| Step | Verifies first | Finding |
| --- | --- | --- |
| a pool is created | the map key is absent | unverified absence; **fixed**: every server must report a blank store |
| a new leader sends its catalog to the hosts | it was elected | etcd could be erased between two of its reads, which gave an empty catalog; **fixed**: a commit follows the last read |
| a restored attachment is ended | the host does not list it | unverified absence; **fixed**: the host must remember the release, or a server a revocation or a later owner |
| a disk is deleted without a revocation | it was never attached | a restored record cannot show that; **fixed** |
| a restore revives a deleted disk's id | nothing | **fixed** while a server remembers the deletion |
| a host's attachment recreates a disk's record | its token, and its revision | a disk deleted after the restore could return; **fixed**: the deletions are consulted |
| `orphan delete` | a random id without a record, and every host's inventory | an inventory counted while it was still queued; **fixed** |
| `disk delete`, `disk detach` | the name; a deleted disk must be detached | by contract a name. The client never repeats a change that may have been applied, and a deposed leader commits nothing. An operator's own repetition can still hit a new disk of that name. |
| `policy delete` | no disk uses it | none |
| `server remove`, `server abandon` | no group needs the server, or `--accept-data-loss`; indexes are never reused | none |
| a revocation or an event is deleted | its successor is in the same transaction | none |
| `metadata restore` writes keys | each is absent; every server answers with the backup's pool | `--lost-server` is the operator's claim |
| `metadata backup` replaces its file | it is a regular file | a scheduled backup of a wrongly created pool replaced the only good one; **fixed**: refused for another pool |
| `etcd bootstrap` | this member has no data | identifiers came from names; **fixed**: a new token |
| an erased member removes its old entry | a quorum of the others | it could take its identity from an earlier cluster; **fixed** |

## Files

| Step | Verifies first | Finding |
| --- | --- | --- |
| `config generate` creates an authority, and replaces every certificate | the `authority` directory is absent | an empty directory passed; the check now covers the authorities' files |
| `config generate` deletes a private key | the key registry shows it as revoked or of another role, or the directory lacks the current key | added with revocation; a new key follows |
| `config generate` replaces `cluster.toml` | the directory is its own, or the text is equal | none |
| `cluster up` erases after a failed first start | none of those entries existed before | none |
| `cluster wipe`, `cluster down` | `local.json` shows a test cluster; the socket directory has a random name | none |
| `cluster kill` signals a process | it holds the node's lock file | none |
