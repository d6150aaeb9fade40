# ADMIN-42: the dashboard stayed on a silent leader

Found by an independent test of the operator's tools (model-labelled).

- **Symptom:** With a paused leader, the page showed `No current data`, and neither moved to the new leader nor linked to it.
- **Cause:** An error with a `code` counts as a reply of the API, but the `DOMException` of a timeout has the code 23.
- **Fix:** `fetchJson` replaces every failure of the transfer with an error without `code`, as its comment promised.
- **Test:** `check_silent_leader_is_left` in `test_dashboard.py`, and `deployment/dashboard_stays_on_silent_leader.py`.
  One run of the former's test, on overloaded cores, failed before that check: a miss was not on the second page of events. The cause is not traced.
- **Cost:** A leader that takes over 5 s for a reply also makes the page move to a follower, which leads back to it.
