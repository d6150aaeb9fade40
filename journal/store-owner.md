# A store's pool and server

At 6332a21 a server took any store of its pool. The join then saw a new store id and treated the server as wiped, and the
server synchronized and dropped groups on a store that the map still counted as another server's copy. Rotating three
device files left a sixth of the stripes as zeros in 4 of 8 runs. Swapping two left half of the groups unavailable.

## Options

| Option | Verdict |
| --- | --- |
| Superblock version 2 with the pool id and server name | Refuses before the replay. But a released store has no such field, so the first start would have to adopt it, and that start is exactly when devices may be swapped. It needs the label as evidence anyway, and the released program could no longer open the store. Not built. |
| Compare the store id with etcd's map | Needs etcd, which is often the last to start after a power loss. Kept only for a store without a label. |
| Read the owner from the label | Chosen. A server saves the map only after it has joined, so every store that ever held data already names its pool and, by store id, its server. No format change and no adoption step. |

The price is that the refusal comes after the replay. Recovery used to write a seal and the superblocks before anyone had
seen the label, so it now asks an `OpenPolicy` before its first write.

A pool in which the release already mixed up stores has two map entries with one store id. The store then goes to the
entry with the higher log position, which used it last. Giving it back to the first server is what produced the zeros.

Another server's store ends the process, because the path must be opened again. Another pool's store only waits: after
the loss of etcd the mismatch may be etcd's, and the server must come up by itself once the metadata is restored.

## Results

`field/22` returned 4,800 of 4,800 stripes and `safety/7` recovered all groups (one run each; the refusal is
deterministic). The end-to-end test swaps two stores that the released program wrote, and compares their SHA-256.

Not covered: two machines that open one shared volume under the same server name. `flock` and `O_EXCL` are local.
