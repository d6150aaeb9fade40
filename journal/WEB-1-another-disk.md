# WEB-1: the dashboard showed another disk

Found by a test of the dashboard on 0.3.0 (model-labelled).

- **Symptom:** A name that did not resolve, such as a snapshot's in the events or a deleted disk's, opened the panel of the most urgent disk.
- **Cause:** The page could not tell a failed selection from none.
- **Fix:** The panel then says that the name does not exist. An event's link carries the disk's id, so it does not lead to a later disk of that name, and a snapshot's link leads to its flow. It has no cost.

Test: `check_no_other_disk_is_shown` in `tests/e2e/test_dashboard.py`.
