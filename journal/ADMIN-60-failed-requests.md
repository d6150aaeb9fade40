# ADMIN-60: a disk whose writes all failed had status `ok`

Found by an independent test (model-labelled).

- **Symptom:** After `qemu-io` had written to a running guest's disk, the guest got 457 errors. Status was `ok`, no event or metric showed them, and `disk diagnose` said to look inside the VM.
- **Cause:** Only successful requests were reported. A refused write never reached the request pipeline, so it was not even demand.
- **Fix:** `frontend::Client` counts each error that reaches a peer, for both protocols. The count, the latest cause and the writer's process go to the manager in `ClientReport`.
  `FailureTable` turns them into the flow status `failing`, a problem, metrics, a diagnosis and an event.

| Decision | Alternative | Reason |
| --- | --- | --- |
| Report in `ClientReport` | `FlowReport` | That lists only flows with demand, and feeds the rate control. A guest that has made its file system read-only is idle, and must stay `failing`. |
| `failing` lasts while the refused connection is open | only a time after the latest error | The same guest stops writing after its first errors. |
| The manager raises the event, from the age of the latest failure | the host's durable event outbox | A manager of 0.2.1 would store an entry of that outbox as an unmet reservation. The report is cumulative, so an outage only delays the event, and the stored events keep a new leader from repeating it. |
| The process's command is read when it becomes the writer, and stored with its rank | at the first refusal | `qemu-io` has exited by then. |
| An invalid request is no problem of the pool, and failure events share the per-disk retention of the misses | treat all alike | Any guest can cause them, and could otherwise degrade the health or displace the servers' events. |

- **Not counted:** errors that no peer sees. Those are the requests of closed connections, requests that a pause has returned to their ring, and vhost-user writes that wait for space.
- **Tests:** `tests/simulation/failure_report_test.cc`, and `test_operator_sees_which_process_took_the_write_access`.
- **Cost:** Nothing on the path of a successful request. A host with a failing disk sends one more report a second.
- **Limits:** The count restarts with the agent, and the status returns only with the next error.
- **Follow-up, ADMIN-62:** The first version accepted only the owner's report. A refused write asks for no ownership, so a migration's source whose writes all failed was `idle`. An independent test (model-labelled) found that; both hosts now count.

The advice for an unmet reservation with the cause `queue_depth` told the operator of a vhost-user disk to use vhost-user. The event, the problem and the diagnosis now depend on the disk's client,
which the same report carries (`ShallowQueueOfAVhostUserGuestNamesAnotherRemedy`).
