# REPAIR-11: A scrub took several periods under load

Found by an independent test of the store (model-labelled). It found under half of the damage in two periods.

- **Cause:** The scrub had 2% of the surplus, and never made up a delay.
- **Fix:** It follows a schedule of 90% of the period, ranks with planned moves once it is 2% late, and is a problem in status at 10%.
- **Test:** `Scrub.KeepsItsPeriodUnderLoad`
- **Cost:** A late scrub takes up to a fifth of the surplus.
