# Revoking keys

## Problem

A host that was removed from the cluster file, or given a new certificate, kept its access: a node checked only the
authority's signature. The one remedy was a new authority and a restart of everything. The same held for every other role
and for administrators.

Nothing here is a question of speed, so the options were compared by what they get wrong. Only the last was built.

## What identifies a revoked key

| Option | Why not |
| --- | --- |
| a list of serial numbers | Release 0.1.0 kept no record of its certificates. Its way to replace a key was to delete the node's directory, which deletes the serial number too. One key also has several certificates after a renewal. |
| a list of the valid keys | Adding a host would need the pool, and restoring an older list would lock out every newer node. |
| a time before which a name's certificates are invalid | Depends on the authority's clock, and two generations in one second are common in scripts. |
| **a minimum key generation for each name** | Chosen. Every certificate of 0.1.0 has generation 0, known or not. Lists merge by their maximum. |

The merge is what makes a restore safe. No step of the restore knows about revocations: each node writes back what etcd
lacks. The write waits for the cluster map's key, because a restore demands an empty etcd and writes the map last.

Generations start again with a new authority, which `docs/security.md` recommends after its key leaks. A list that outlived
its authority would lock out the new nodes, so its etcd key and file name contain the authority's serial number.

## Where it is enforced

Checks in the manager, the server, the coordinator and the forwarder would be four mechanisms, and would miss outgoing
connections. A decorator of `Network` would run in the simulator too, but adds a call to every send and must forward each
future method. The check is in the TLS handshake instead, which every link passes, plaintext ones too. The handshake
leaves a watch that calls `shutdown` on the socket, so the roles see an ordinary end of stream and the data path has no new
instruction. The cost is that the simulator, which has no certificates, does not cover enforcement; tests on real sockets do.

## Mistakes found while designing

- The first plan recorded a removal in the authority's directory at once, and sent it later. A typing error made while the
  pool was unreachable, such as `{1..4}` for `{1..40}`, would then have revoked 36 hosts at the next generation, although
  it had been corrected. A removal is now recorded only after the pool has confirmed that the node is not in use.
- Revoking the old key as soon as its directory is missing would stop the whole pool for an operator who deletes `nodes/`
  after installing it. The new key's first use revokes the old one instead.
- The managers list the hosts of their own `node.toml`, so a removed host kept the pool `degraded` until they restarted. Keys
  now have even generations, and an odd minimum says that the name has no valid key. That keeps the merge a maximum.

## Not solved

etcd is another program. It reads a revocation list file for each new connection, but nothing of ours runs on its machine to
update the file, and it never closes a connection for it. Its user accounts are no alternative, because its JSON gateway
does not authenticate by certificate name. The operator copies the file.
