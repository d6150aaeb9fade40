# STALE-27: A restarted host read without the log that etcd had for it

- **Found by:** a test of [STALE-23](STALE-23-replay-log-losses.md)'s fix on real processes, `restarted_host_reads_before_its_stored_log.py`.
- **Symptom:** A host cannot save its state file, so the manager stores its writes at risk. The host loses power and starts while no manager answers. A rolled-back server then gives it older data.
- **Cause:** Only a manager read those keys, and P3 does not let a host wait for one.
- **Fix:** A server reads the disk's batches itself before it answers an open, and applies them like a replay of that session. No group serves a read before its members have answered the open.

## Options

Only the chosen one was built.

| Option | Why not |
| --- | --- |
| A host without a log waits for a manager, or for the partner | Every power loss with a late server and no manager would stall disks, against P3. |
| The server compares its position with the stored log at its start | A host could then invalidate a store. A record also has no position, and the batch may arrive after that start. |
| The server sends the batches to the host, which replays them | It needs a new message on every route, and the host must hold its reads until the last batch. |
| Every open reads etcd | 400 hosts that start would each add a read per disk and server, and an outage of etcd would delay every open. |
| The server refuses the open while etcd has a batch | A host that still cannot save its state file acknowledges a batch only after its replay, which needs the session. |

A server reads only while one of its groups has `needs_tombstones` or no complete member, which is when a store can serve unchecked.
It accepts the records that the opening host would accept from the manager: of that disk and an earlier session, and under the current attach epoch only from that host.
A stored batch thus achieves nothing that a replay could not, and marks only sectors of its own disk.

## Cost

From reading. No time was measured.

- One pass over the map's groups per open. In the state above, one etcd read per open, and one more per four batches.
- In that state an outage of etcd delays an open by up to 1 s.

## What remains

STALE-27 stays open for three cases, each with one more fault. The last two are from reading.

- The server's read fails or takes over 1 s: `StoredLogReplay.HostStartsDuringAnOutageOfEtcd` is the expected failure. A fix would keep a copy of the batches on each such server from its join on, which needs etcd anyway.
- A complete partner answers the open, and fails before the restarted store has been compared with it. A fix would repeat the read before that store's promotion.
- The log had overflowed, so the batch has only a commit count for the write. Only a host draws the verdict from that.
