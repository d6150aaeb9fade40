# SPACE-29: A restart forgets the deferred merges of tombstones (open)

- **Found by:** a review of SPACE-21 (model-labelled). Shown in the simulator only.
- **Symptom:** 1,000 trims of holes still took 168 bytes each after a restart of the server and the return of its partner.
- **Cause:** `TombstoneMerger` keeps the ranges and watermarks in memory. Only a nearby trim of data merges those tombstones later.
- **No fix was tried.** A scan at the start is not enough: a merge is safe only below the watermark of a request for that group.
- **Test:** `ScatteredTrims.TakeNoSpaceAfterARestartAndThePartnersReturn` has the expected failure.
