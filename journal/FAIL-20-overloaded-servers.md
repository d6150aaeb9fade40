# FAIL-20: servers on an overloaded core keep evicting each other (open)

- **Found by:** a developer's test of a lead (model-labelled). An independent review wrote the script.
- **Symptom:** Four servers started on one core. Beside 30 busy loops, I/O stalled for 12 and 15 s, and beside 50 for 52 and 84 s (B3). One server was still out 90 s after the load.
  The script stalled for 55 s or more of its 60 s in 3 of 3 runs, and for 0.6 s without the loops. 88abd4d stalled for all 60 s (one run).
- **Cause (from the logs and the code):** Most evictions are for silence. The failure timeout adapts only up to 1.7 s, below the read lease, and each eviction doubles the rejoin delay.
  How much of the stall the lack of CPU time would cause without any eviction was not measured.
- **Fix:** Not tried.
- **Test:** `admitted-stalls/overloaded_servers_evict_each_other.py`, an expected failure.
