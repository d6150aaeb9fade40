# FAIL-6: the pool waits for the server that stopped last

Found by an independent test of admitted stalls (model-labelled).

- **Symptom:** An idle pool's three servers stopped 3 s apart, and two started again. Every group waited for the third.
- **Cause:** A merge needs a holder of every group epoch, also of one with a single member, which acknowledges no write.

## Why skipping such an epoch is unsafe

A merge relies on three facts about each group epoch: one of its servers has every acknowledged write, has the fence of every session that
fenced the group, and was a member whose heartbeats the read leases needed. An epoch with the single member A satisfies only the first.

| Use of the epoch | Counterexample | Safety rule |
| --- | --- | --- |
| A serves reads | A needs no lease. It is cut off with the owner, B and C take over, a new owner writes, and A returns the old data. | `kActivateBeforeRead` |
| A fences a session | The session never learns of an in-doubt write on B, and B does not know that it is superseded. It is read from B, B fails, and A returns the older data. | `kActivateBeforeFence` |

## Fix

The server that commits such an epoch for itself marks it as unused. It removes the mark through etcd before it serves a read, and before
it gives an open reply that counts as a fence. Until then its replies carry map epoch 0, which no host of any release counts; a host
that needs the fence asks again, and that removes the mark. A map change that ends a marked epoch extends the holdings across it.

The removal and that change are compare-and-swaps of one map, so exactly one of them comes first. A server with an outdated map still sees the mark. Another
process of A, or a change by an older release, starts a new group epoch, for which the mark does not hold. A metadata restore drops the marks, because it may have lost their removal.

- **Tests:** `LastServer.*`, `SafetyRules.*/ActivateBeforeRead`, `SafetyRules.*/ActivateBeforeFence`.
- **Cost:** The first read or attachment after a pool is down to one server needs one etcd transaction, and waits without an etcd quorum.
- **Still open:** If a VM read or a disk was attached while A was alone, the pool waits for A. B and C cannot tell what A has answered, or whether it still answers, so only waiting is safe with this protocol. Status names A.
