# QOS-26: padding reads in a full pool broke reservations

Found by an independent test of the store (model-labelled). A regression from the fix of SPACE-8, in no release.

- **Symptom:** At 83 to 85% reserved, two writers of 512 B and a reader got 79 to 81% of their reservations.
- **Cause:** No reservation counted the reads or the added length of a padded write.
- **Fix and cost:** The padding is [undone](SPACE-8-small-overwrites.md#undone-padding), so SPACE-8 is open again.
- **Test:** `tests/reproductions/rates/padding_reads_break_reservations.py`.
