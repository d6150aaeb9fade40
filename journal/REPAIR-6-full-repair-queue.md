# REPAIR-6: Lost ranges filled the repair queue

Found by an independent test of the store (model-labelled). After 4,096 lost ranges a server repaired nothing, at health `ok`.

- **Cause:** A full queue dropped new ranges, and lost ones never left it.
- **Fix:** The queue has no bound, and separate slots for awaited, new and repeated work. What a round leaves lost is a problem in status and a `data_unreadable` event.
- **Test:** `LostSectors`
- **Cost:** Memory for each damaged 64 KiB. Earlier managers list the event as `server_down`, because they index an array by the stored type.
