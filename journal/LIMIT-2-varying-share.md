# LIMIT-2: a large request under a varying share

Found by an independent test of rates (model-labelled).

- **Symptom and cause:** A request near or above its share's window budget never completed. It waited for an empty ledger, and each raise
  entered the unowned part of the past window anew, while a decrease removed nothing.
- **Fix:** The ledger keeps amounts, and the unowned part is computed from the history of rates at each change. A large request accrues its
  cost over that history, and waits only for real charges.
- **Test:** `Limiter.ReleasesALargeRequestWhileItsShareVaries`.
- **Cost:** Up to 256 past rates per budget.
