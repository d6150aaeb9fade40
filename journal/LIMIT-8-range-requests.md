# LIMIT-8: a block status delays write-zeroes

Found by an independent test of the clients (model-labelled).

- **Symptom and cause:** A write-zeroes of 4 KiB waited 15 s. No range request started while the newest had parts left.
- **Fix:** A free step goes to the request with the fewest. Requests of one kind still run in turn, because they
  would send the same queries, but one of up to 32 stripes passes a larger one.
- **Test:** `LimitProgress.SmallWriteZeroesPassesALargeTrim`.
- **Cost:** None known.
