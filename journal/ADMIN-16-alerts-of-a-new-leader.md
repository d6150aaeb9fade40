# ADMIN-16: no alert before a new leader's first scrape

Found by an independent test of the operator's tools (model-labelled).

- **Symptom and cause:** A new leader's counter of misses began above 0, so `increase` saw nothing. `FlowdiskCorruptData` had the same gap.
- **Fix:** The first alert uses the time of the latest stored miss. The second joins the leaders' series before it takes the increase.
- **Test:** `test_alerts_fire_for_what_precedes_the_first_scrape_of_a_new_leader`.
- **Cost:** The first alert needs upgraded managers, and clocks that agree with that of Prometheus within minutes.
