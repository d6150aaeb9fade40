# Where the replication protocol departs from the starting design

The starting design came with rules that a one-sector model had confirmed, and with no liveness model. Writing it
as code raised the questions below. They were settled by counterexample before the code ran, so this entry has
arguments and no measurements. What the simulator found afterwards is in its own entries.

## Fences per server and disk, not per group

A fence per group is the obvious reading of "every member of a group has fenced". With 480 groups it means 960
opens per attachment, and 11.5 million for 12,000 disks. One fence per (server, disk) needs 16 and 192,000.

The price is that a reply no longer names a group epoch. The first idea was to accept any reply from a current
member. Counterexample: C answers with no in-doubt range while it is backfilling, then copies an in-doubt write
from A, and A dies before it answers. The host would use the group without settling that write. A reply therefore
carries the server's map epoch, and counts for a group only if `group epoch <= reply epoch <= host's epoch`.

## Tombstones are never dropped

The design drops a tombstone below a durable watermark. Counterexample: A and B hold data, a trim removes it, A
drops the tombstone, the pool loses power, and B comes back from an image taken before the trim. Both are
unverified, so neither is authoritative, and "absent on A, data on B" looks exactly like "A was rolled back".
The trimmed data returns.

Keeping tombstones removes this case, and two more rules with it: ignoring writes below the watermark, and
refusing backfill records on complete members. Version comparison alone then handles every late duplicate.

The cost would be one tombstone per group for each trim of a never-written range, which is what `mkfs` sends.
So a complete member clips the tombstone to the data that it holds. That is unsafe in two cases, and both keep the
whole tombstone: an earlier overlapping write is still in flight (the host knows, and clears a flag), or the member
is not complete and backfill may still bring older data.

## No range lock

The design has reads and writes take a range lock. Its only purpose is that a read must not return a write that
has one copy. A lock also serializes overlapping writes, which versions already order, and a hot sector would be
limited to one write per round trip. Instead the read is sent at once, and its reply is held until the overlapping
writes in flight at that moment are acknowledged. A per-group count of writes makes the common case one comparison.

## The read lease is between servers

The design has each host collect confirmations from the other members. That is state per (host, disk, group), and
an idle disk pays a round trip on its first read. But the stale read needs a server that does not know that it was
removed, so the lease can belong to the server: it serves reads while its partners' heartbeat replies show no newer
map. The state is one timestamp per peer, and the heartbeats exist anyway. The heartbeat timeout (1.5 s) is below
the lease (2 s), so reads do not pause while a silent partner is evicted.

## A server joins through etcd at every start

"Persist a map before using it" puts an `fdatasync` on the failover path of every server, and a stuck device then
blocks map adoption. Joining through a compare-and-swap at each start gives the same guarantee: a process never
acts on a map older than one that its predecessor used. The cost is that a server cannot start without an etcd
quorum.

The design verifies a restarted server against its partner, "or the map has none". In that second case an old
image would be trusted. The map therefore also records each store's identity and durable log position, refreshed
every 15 s and at every eviction and promotion. A rollback within that window while the partner is down remains
undetectable with two copies, and is stated in the fault model.

## Records from before the join may win

The design never lets a record from before the current join win a comparison, which needs a join stamp on every
extent. The hazard is only an unacknowledged write whose session is gone. A newer record of the current session is
either retried by its host until all members have it, or found in doubt by the next owner. So the rule became: the
source wins over records of sessions below the source's fence at the time of the join. The extent stays smaller,
and catch-up can compare digests of versions alone.

The digest had to be independent of how each store has split its extents, since overwrites and compaction split
them differently. It is the sum of `F(version, end) - F(version, start)`, which telescopes over adjacent parts.

## Failure of a route is judged by pings

The design resends after 300 ms without a reply. In a storm an unreserved fragment waits seconds in a healthy
server's queue, so that rule would duplicate most of the storm and then move it to the coordinators. A ping is
answered outside the device queue. All routes are pinged together, and requests move only to a route that answered,
so a paused server causes no resend at all.
