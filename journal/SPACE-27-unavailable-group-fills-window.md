# SPACE-27: Requests to an unavailable group blocked their disk's other groups

- **Found by:** a review of [SPACE-23](SPACE-23-waiting-writes-fill-window.md) (model-labelled). Shown in the simulator only.
- **Symptom:** With 3 MiB of reads or writes waiting for groups that had lost both servers, the disk's requests to other groups got no reply.
- **Cause:** The waiting fragments filled the flow's window. In a queue of over 1 MiB only the oldest request may pass it.
- **Fix:** While all fragments in flight are in groups without live data, requests to other groups overtake the queue and ignore the window.
- **Rejected:** Taking those fragments out of the window. Every disk would send its whole queue at once when a server returns.
- **Test:** `UnavailableGroup.BlocksNoRequestToOtherGroups`.
- **Cost:** Such requests run one fragment at a time.
- **Limits (from reading):** The map must show the outage, which needs an etcd quorum. Waiting requests can still fill their client's queue.
