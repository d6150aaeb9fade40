# WEB-3: the dashboard's tiles and badges misled

Found by a test of the dashboard on 0.3.0 (model-labelled).

| Symptom | Cause | Fix |
| --- | --- | --- |
| The space tile's total shrank, and differed from `flowdisk status`. | It left out reserved space. | It counts that too. |
| The first tile omitted failing disks. | It did not count that status. | It does. |
| A mistyped link left no controls. | Nothing cleared a filter that the API refused. | The filter can be reset. |
| A server on leave looked crashed. | The API's `state` is `down` for both. | A server's description has `on_leave`, and its badge is then `on leave`, in the color of a warning. |

- **Rejected:** A third value of `state`. A program that compares it with `down` would miss a server that serves nothing.
- **Cost:** One more field in `GET /v1/servers`.
- **Tests:** `tests/e2e/test_dashboard.py`, with `check_server_on_leave`, and `PlannedRestart.OfAMachineCopiesNoOldDataAndStallsNothing`.
