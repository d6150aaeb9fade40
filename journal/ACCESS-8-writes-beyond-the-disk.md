# ACCESS-8: Servers did not know a disk's size

- **Found by:** an independent test of the guards (model-labelled): the host of a disk of 1 MiB stored 145 MiB, and all servers then refused new data.
  `host_stores_more_than_its_disk.py` stores 4 MiB after the disk's end on 0.3.0.
- **Cause:** Only the agent checked a request against the size.
- **Fix:** A server asks the manager at a disk's first write, and again at each write beyond the known size, which gets `kRetryLater`. That covers trims and replays.
  A size that no manager confirms within 2 s is dropped, so an honest host never gets an error, and never waits longer.
- **Cost:** One request for each disk and server, and a hash lookup for each check of a write. The first write after a resize takes a round trip to the manager.
- **Test:** the script, and `DiskSize.*` for the resizes.

| Rejected, by reasoning | Why |
| --- | --- |
| The size in the token | Servers of 0.3.0 would refuse it, and a session keeps its token across a resize. |
| A signed size beside the token | An agent of 0.3.0 omits it, so any host may. |
| The size in the revocation log, and in `LayerState` | A manager of 0.3.0 resizes without a revocation, so the new range would wait for good. A host also raises `LayerState.size_bytes` itself, at a freeze. |

## What remains: ACCESS-10

A compromised host can still store more than its disk:

- It chooses the layer of each write, and each of its layers takes the disk's size. An honest host also leaves layers that the manager does not know of, one for each failed snapshot, so the catalog bounds nothing.
  The manager must record each freeze before it requests it, which 0.3.0 does not. `host_stores_more_than_its_disk.py --layers` is the expected failure.
- Nothing is enforced before the manager's first answer, while no manager answers, or for a disk from before a metadata restore, whose writes in doubt may lie beyond its restored size.

A second look found no fix without a change of the freeze itself; nothing was built. The manager could count its freeze requests, and send that bound on the layer with the size.
But the host causes those requests: it raises its top layer, the manager tries to seal the abandoned one, and each error that the host returns brings another request and another layer.
A fixed bound stalls an honest disk after that many failed snapshots, because each attempt to seal needs one more layer.

A fix needs a freeze that seals without raising the top layer, which an agent of 0.3.0 lacks, and so a pool version. Its tokens could then cover the size and the highest layer.
