# FAIL-20: servers on an overloaded core keep evicting each other (open)

- **Found by:** a developer's test of a lead (model-labelled). An independent review wrote the script.
- **Symptom:** Four servers started on one core. Beside 30 busy loops, I/O stalled for 12 and 15 s, and beside 50 for 52 and 84 s (B3). One server was still out 90 s after the load.
  The script stalled for 55 s or more of its 60 s in 3 of 3 runs, and for 0.6 s without the loops. 88abd4d stalled for all 60 s (one run).
- **Cause (from the logs and the code):** Most evictions are for silence. The failure timeout adapts only up to 1.7 s, below the read lease, and each eviction doubles the rejoin delay.
  How much of the stall the lack of CPU time would cause without any eviction was not measured.
- **Reduced** by [one planner](membership-from-reports.md), without a rule of its own. Side by side on a busy machine, 004b6fa stalled for 16.7 and 34.2 s with 11 and 7 evictions, and the planner for 8.2 and 4.9 s with 2 and 1.
  Two more runs of it stayed under 10 s. It stays open, because the failure timeout is unchanged and the margin is small.
- **Test:** `admitted-stalls/overloaded_servers_evict_each_other.py`, an expected failure.
