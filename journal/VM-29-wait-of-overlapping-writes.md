# VM-29: `wait_seconds` omitted the wait for overlapping writes

- **Found by:** the restored workload of `DiagnosisTest.DeepQueueInABusyPoolIsNoStall`. The fix of [VM-3](VM-3-resent-write.md) caused it.
- **Symptom and cause:** A disk with 64 overlapping writes reported 0.9 s instead of over 2 s. A request's age started when its predecessors had completed.
- **Fix:** On a disk without limits, a dispatched request counts from its arrival.
- **Test:** `DiagnosisTest.DeepQueueOfOverlappingWritesInABusyPoolIsNoStall`.
- **Cost and limits:** One pass over the dispatched requests per report. A limited disk omits that wait, which may be one for its limit. So do the latency histograms.
