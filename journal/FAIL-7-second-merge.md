# FAIL-7: a disputed sector or a second merge waits for one server

Found by an independent test of admitted stalls (model-labelled).

- **Symptom:** A whole group waited if a merge with a disputed sector lost its base, or if a second merge needed the base of the first.
- **Cause:** The servers of a merge are the arbiters of the next one. `plan_merge` refused whenever they could not arbitrate, even if the next merge had no dispute.
- **Fix:** The plan is allowed, and the merge starts only if its base finds no dispute or the arbiters are usable. Status names the servers that a group awaits.
- **Tests:** `Merge.TheArbiterTakesOver*`, `Merge.AServerIsTheBaseOfTwoMergesInARow`, and the counterexamples `MergeWithDisputeOnSubstitute.*`.
- **Cost:** None known.

## Safety

A merge without disputes never asks an arbiter. Its search for disputes needs two things. Its servers cover every epoch, which is unchanged.
And none of them has copied a hidden write, which it would report as listed to every later session. Only the base of a merge with disputes copies such
writes, so that merge is replaced only while its base is down. That also keeps its list of disputes from being overwritten. A disputed write that only this base has
is absent from the new merge, which returns the arbiter's contents, as the old merge would have. One that another of the servers has is found again, and the group waits.

## Still open: the disputed sector itself

B has an in-doubt write W of session 1 and has left. Session 2 has fenced the group with A and C, and A fails. Two histories leave B and C in the same state:

1. W reached A too and was acknowledged. Its watermark reached only A, and A restarted before C copied its fences. A read must return W.
2. W reached only B, and session 2 has read the older contents from A. A read must not return W.

Only A can tell them apart, so every answer is wrong in one of them, and only waiting is safe. To prevent the state, a substitute would have to store
the versions of all sectors that an absent server may have in doubt before it takes writes, and A does not know those sectors. That was not attempted.
