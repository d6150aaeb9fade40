# FAIL-26: a rack that reaches most hosts evicts one that reaches all (open)

- **Found by:** a developer's test of the fix for [FAIL-23](FAIL-22-failed-hosts-and-large-echoes.md) (model-labelled). It was not shown on processes.
- **Symptom:** The link between two racks drops large packets. One rack has two of three hosts, which reach the other through its coordinators. The third host waits until the fault ends (B3).
- **Cause:** Most hosts clear both racks, so both blame their successors, and the first report wins.
- **Why it is open:** Comparing the counts in this case too would let one host's fault evict servers that serve all other hosts. That was not tried.
- **Test:** `Partition.ARackThatExchangesLargePacketsWithMostHostsStallsNoOtherHost`, an expected failure at 4 of 6 seeds, with and without that fix.
