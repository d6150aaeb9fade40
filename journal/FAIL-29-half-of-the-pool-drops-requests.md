# FAIL-29: two of four servers that dropped requests were not evicted

**Problem.** Since be3df59, two of four servers that share a group and both drop requests could stay up, so groups with one healthy member waited too (P3).
Before, each side's proposal raced and both left in turn. No release had this bug.
`RangeRequests.ReadsOfATrimInDoubtWaitForItsRepair` had injected that fault by accident: its delay of 500 ms let audits overtake the requests.
Its filter now drops the audits, and it asserts that no server is evicted.

**Cause.** If half of the pool had a device fault, `can_judge_devices` required that the eviction of all faulty servers together leave a copy of every group.
The shared group failed that check, so nobody was evicted. The check is for stuck devices, which are evicted even with a last copy.
Any other eviction already has its own check that every group stays available.

**Fix.** The joint check is skipped if no device is stuck and every fault has lasted for 3 s. The 3 s remain, so that a brief overload of half of the pool evicts nobody.

**Measurement.** `TwoOfFourServersDropRequests` writes and reads each group with one healthy member, at six seeds.

| Seeds | Before | After, for all such groups |
| --- | --- | --- |
| 1 and 2 | a write is incomplete after 60 s | 4.6 s |
| 0, 3, 4 and 5 | pass | 1.9 to 2.3 s |

**Limit.** The joint check still applies if one of the faulty devices is stuck. By the code, groups with one healthy member then wait
if half of the pool is faulty and holds both copies of another group. No simulator test covers that case.
