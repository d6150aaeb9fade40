# REPAIR-11: A scrub took several periods under load

Found by an independent test of the store (model-labelled). It found under half of the damage in two periods.

- **Cause:** The scrub had 2% of the surplus, and never made up a delay.
- **Fix:** It follows a schedule of 90% of the period, ranks with planned moves once it is 2% late, and is a problem in status at 10%.
- **Test:** `Scrub.KeepsItsPeriodUnderLoad`
- **Cost:** A late scrub takes up to a fifth of the surplus.

## One read at a time (REPAIR-21)

The script failed on overloaded machines, and only with 0.3.0: 3 of 5 earlier runs, and 1 of 3 further ones that alternated with 0.2.1. That one found 2,511 of 2,700 blocks at a load average of 143. 0.2.1 passed 6 of 6, at up to 240.

The scrub had one read in flight, so it needed a latency under 13 ms there. The guess is that 0.3.0 exceeds that sooner, because each read now passes through a device thread, which waits for a core too. That was not isolated.
The same bound matters without any overload: 5.2 TiB of scattered 8 KiB extents in a week are 1,150 reads a second, and a background read in a storm takes several milliseconds.

- **Fix:** A late scrub has up to eight reads in flight. Its class, and so its share of the device, is the same. One that is on time is unchanged.
- **Test:** `Scrub.KeepsItsPeriodWithMoreReadsThanTheirLatencyAllowsInTurn` found 2 of 4 damaged sectors before, and finds all.
- **A fault on the way:** The first version read from the scrubber's current group, which had advanced meanwhile. The test has one group and passed, but 5 of 200 seeds failed the store's check for a pin. 1,000 seeds pass now.
- **Not shown on processes:** With the whole pool on one core, alone or beside six busy loops, the builds before and after each passed 6 of 6. So that set-up does not reproduce the failure, and the row stays.
- **Expected failure:** `Scrub.KeepsItsPeriodWithMoreReadsThanItKeepsInFlight` finds 2 of 4 damaged sectors if each read takes 300 ms. That latency stands for the overloaded machine.
