# FAIL-26: a rack that reaches most hosts evicts one that reaches all

- **Found by:** a developer's test of the fix for [FAIL-23](FAIL-22-failed-hosts-and-large-echoes.md) (model-labelled). It was not shown on processes.
- **Symptom:** The link between two racks drops large packets. One rack has two of three hosts, which reach the other through its coordinators. The third host waits until the fault ends (B3).
- **Cause:** Most hosts clear both racks, so both blame their successors, and the first report wins.
- **Fix:** [One planner](membership-from-reports.md) compares the two racks' host counts. They are compared only while a link between servers is broken, so one host's fault evicts nobody.
- **Test:** `Partition.ARackThatExchangesLargePacketsWithMostHostsStallsNoOtherHost`, which failed at 4 of 6 seeds before.
