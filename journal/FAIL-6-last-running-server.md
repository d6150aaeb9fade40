# FAIL-6: the pool waits for the server that stopped last

Found by an independent test of admitted stalls (model-labelled).

- **Symptom:** An idle pool's three servers stopped 3 s apart, and two started again. Every group waited for the third.
- **Cause:** A merge needs a holder of every group epoch, also of one with a single member, which acknowledges no write.

## Why skipping such an epoch is unsafe

A merge relies on three facts about each group epoch: one of its servers has every acknowledged write, has the fence of every session that
fenced the group, and was a member whose heartbeats the read leases needed. An epoch with the single member A satisfies only the first.

| Use of the epoch | Counterexample | Safety rule |
| --- | --- | --- |
| A serves reads | A needs no lease. It is cut off with the owner, B and C take over, a new owner writes, and A returns the old data. | `kLeaseFromEtcd` |
| A fences a session | The session never learns of an in-doubt write on B, and B does not know that it is superseded. It is read from B, B fails, and A returns the older data. | `kActivateBeforeFence` |

## Fix

The server that commits such an epoch for itself marks it as unused. It removes the mark through etcd before
it gives an open reply that counts as a fence. Until then its replies carry map epoch 0, which no host of any release counts; a host
that needs the fence asks again, and that removes the mark. A map change that ends a marked epoch extends the holdings across it.

The removal and that change are compare-and-swaps of one map, so exactly one of them comes first. A server with an outdated map still sees the mark. Another
process of A, or a change by an older release, starts a new group epoch, for which the mark does not hold. A metadata restore drops the marks, because it may have lost their removal.

A read changes nothing that a merge needs, so it leaves the mark. It needs a lease from etcd instead: a read of the map that was sent at most 2 s earlier and found no newer one.
A's replacement commits after that, and a new owner then waits 2.2 s, as for a lease from a partner.

- **Tests:** `LastServer.*`, `SafetyRules.*/LeaseFromEtcd`, `SafetyRules.*/ActivateBeforeFence`.
- **Cost:** While the pool is down to one server, reads and the first attachment need an etcd quorum. A server that is cut off from etcd cannot tell whether it has been replaced,
  so either its reads or its successors must wait. Its writes wait anyway.

## Still open: a session that opens while A is alone

After an attachment or an agent's restart, the pool waits for A, and status names it. Suppose that B has an in-doubt write W of session 1, and that B and C take over. Two histories leave them in the same state:

1. No session followed. Session 1 still owns the disk, and must be able to complete W.
2. Session 2 fenced the group on A and read the older contents there. Session 1 must be refused, and W must never appear.

Only A has the fence that tells them apart; an agent's restart changes nothing in etcd. Preventing the state needs every such fence in etcd, or no new session while A is alone,
which would also end the last way to read the pool's data. Neither was attempted.
