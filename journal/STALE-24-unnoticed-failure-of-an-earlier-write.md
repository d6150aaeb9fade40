# STALE-24: An idle host did not notice that an earlier write was at risk

- **Found by:** a [review](review-of-the-fault-model.md) (model-labelled), and then reproduced in the simulator with 16 servers.
- **Symptom:** A host writes to A and B, then to C and D. A and B lose their power, and the host 1 s later. A starts from an image without the write, and the disk reads older data.
- **Cause:** The host pinged only the servers of its newest write, so it had not yet saved the first one in its state file.
- **Fix:** `ReplayLog::take_servers_to_probe` returns each server once, at the second tick after its last write. It also returns a server at every tick while the other server of a logged write has failed.
- **Test:** `EarlierWrite.*`, each at five phases of the host's tick of 250 ms. With real processes, `idle_host_saves_earlier_write_late.py` holds in 3 of 3 runs, and still fails with `--control --idle 1`.

## What each change gained

Stale reads in five phases:

| Pings | A and B fail together | B fails 600 ms after A | Both fail 1 s into an outage of etcd |
| --- | --- | --- | --- |
| the servers of the newest write, at two ticks | 5 | not run | not run |
| each server, once after its last write | 0 | 5 | not run |
| **also the server with the last copy, at each tick** | 0 | 0 | 5 |

The review had only the first column. In the second, B has answered its one ping, and the write depends on B for as long as the group counts on A's copy.

## Options

| Option | Why not |
| --- | --- |
| Ping every server with an unrecorded write at each tick. | An idle host never learns of a record, so its frames would grow with the number of servers. |
| Ping each write's servers at both following ticks. | A busy host would ping the standby routes of all servers four times per second. A later reply proves as much as the first ping. |
| Save a write as soon as one of its servers has failed. | Each failure of one server would make every host save its log, and the manager store the released ones in etcd. |

## Cost

Computed; no CPU time was measured. A server that acknowledges a write in every tick gets no ping. Any other gets at most one per open route and 500 ms, and only after a write.
While a failed server's last writes are logged, their other servers get four pings per second and open route from an idle host, which also scans its log at each tick.

## What remains

- **The third column stays open as STALE-24.** The answer to a ping does not say whether etcd has the server's position. With that position in the answer, the host could ping until it covers the write.
- **STALE-23 is unchanged.** `ReplayLogLoss.*` gives a stale read in each of its three cases. None has a local fix: they need a memory file in the socket holder,
  a report of an attached disk's writes to the manager, and a replay of the highest dropped commit count.
