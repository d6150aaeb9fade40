# LIMIT-5: an aggregated limit is exceeded

Found by independent tests of rates (model-labelled).

## After a detach: fixed

- **Symptom and cause:** 134%. A released share was free at once, although the disk was ahead of its rate.
- **Fix:** The share stays taken for the lead in the release status, also if the disk is then deleted or leaves the policy.
- **Test:** `DetachedMember.KeepsItsShareForItsLead`.
- **Cost:** The other disks get that share up to 5 s later. [LIMIT-17](LIMIT-17-departed-share.md) has the cases that this missed.

## Requests above a share's window

The [ledger](limit-ledger.md) has since fixed this. Each disk pays such a request at its own share, so several can complete in one window. These designs were calculated:

- **The manager gives large shares in turn.** A raised share must earn the request first, and then stays taken for the same time as its lead.
  That halves the throughput: 20 disks with requests of 1 MiB under a limit of 200 would wait 26 s or more, where P3 allows 23 s. P3 ranks higher.
- **The manager grants each such request from a ledger of the policy.** That keeps both promises, but is a new protocol on the request path.
- **Without a manager,** the other disks' stored shares let them use their whole part of each window, so any larger request breaks P4 or waits for good.

### Failed attempt: wait for a share that holds the request

A prototype of the first design held each such request, and the manager raised the longest waiters to a fifth of its cost. Each figure is of one run with 20 disks.

| | Present | Prototype |
| --- | --- | --- |
| highest window, running pool | 256% of the limit | 90% |
| mean window, running pool | 96% | 41% |

After the managers' crash in the simulator, 13 disks completed nothing in 65 s, and the design lets them wait for the whole outage. That breaks P3, so it was dropped.
The comparison found [LIMIT-12](LIMIT-12-waiting-reply.md).
