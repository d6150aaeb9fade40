# NBD reconnects

## Problem

A client that reconnects resends its requests. An original may still wait in the agent, or unread in
the old socket, and would then overwrite newer acknowledged data. The servers cannot tell: both writes
get their sequence from the same session, in the wrong order.

`NbdSemantics.WritesLeftInAnOldSocketNeverOverwriteNewerOnes` holds a write behind backpressure, lets
a newer connection write the same block, and then releases the first. Without the rule below, a read
10 s after the acknowledgement returned the old content.

## Options

Only the last was built; the others fail by reasoning.

| Option | Drawback |
| --- | --- |
| one connection per disk; refuse the second | a connection that the agent has not seen close locks out the VM |
| a new connection closes the older ones | `nbdinfo` or a backup disconnects the VM |
| discard queued requests when a connection closes | under backpressure the agent reads the old writes before it reads the close |
| a connection's first write revokes older connections' write access | a second writer takes the disk from a running VM |

The last drawback is acceptable, because two writers corrupt a file system anyway. The revoked
connection gets `EPERM` and can still read. Its writes that have no sequence yet are discarded, and
those that have one are ordered before the new connection's. The export does not advertise
`CAN_MULTI_CONN`, so `nbdcopy` uses one connection.

Budgets belong to the disk: 40 reconnects in 8 s exceed no limit window
(`Limit.ReconnectsGainNothing`).
