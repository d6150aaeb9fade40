# A damaged last commit read as old data (partly fixed)

Found by an independent test of the store (model-labelled). With its other copy wiped, abandoned or damaged too, the write was undone at health `ok`.

- **Cause:** A torn copy counted as proof that the write was not acknowledged.
- **Fix:** Without witnesses, a write is undone only if a second recipient lacks it or has it torn. Otherwise it is lost, and reported. Still open: if the other server is present and its copy is damaged too, the write is undone. The stores then look as after a power loss that tore it, where P1 demands the older data. Telling them apart needs a second sync before each reply.
- **Test:** `DamagedLastCommit`. Two `RetainedVersion` tests asserted the undo, and now assert `EIO`.
- **Cost:** A write that was really torn, and whose partner's device is destroyed in the same crash, gives `EIO` until it is written again.
