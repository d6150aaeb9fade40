# MOVE-24: a write succeeded after a forced detachment had returned

- **Found by:** an independent test of restores (model-labelled): `write_after_forced_detachment.py`.
- **Cause:** The leader replied after its commit to etcd. Servers poll the revocations once a second, so a host that had missed the change could write for that long.
  A forced attachment had the same gap until the new owner opened its session, which its status `SERVING` does not wait for.
- **Fix:** Each server reports the last revocation that it has applied. Both commands wait up to 5 s for the servers that are up.
  A detachment then fails with 503 if two holders of one group, up or not, have not confirmed and the former owner has not confirmed its release. The change stays, and a repetition waits again.
- **Test:** `ForcedFencing.*`, for both commands.
- **Cost:** A forced command takes up to one poll and one report longer, about 1.3 s. With a server of 0.2.1, which reports no sequence, it takes the whole 5 s.

| Option | Result |
| --- | --- |
| Delay the reply by 2 s | Held once, but proves nothing about a server that cannot reach etcd. |
| Wait for the servers, and succeed after the timeout | The first patch. It gave the same wrong answer 5 s later, and counted a server without a report as confirmed, which is every server of a new leader. |
| Fail if one server has not confirmed | Not built. A write needs two servers, so that would refuse the recovery of a VM because of one server's partition. |
| Count only the servers that are up | Built first, on the guess that an evicted server must reach etcd before it serves. An independent test (model-labelled) cut off a host with two servers, which kept their old map and acknowledged a write after the command (MOVE-27). A forced detachment now also fails while both servers of a group are down. |
| Fail an attachment too | Built first. Two tests of a pool that restarts without one server could no longer move a disk. The refusal protected nothing: the new owner fences each server before its first request there, so the two hosts never both write. |
| Ask the servers to poll at once | Not built. It would save the second, for one more message. Forced commands are rare. |

**Limits.** After an attachment, the former host can write to groups whose two servers have heard neither etcd nor the new owner. The new owner then reads those writes.
One server that has not confirmed can store a write of the former host. That write is never acknowledged, so it is a write in doubt.

**Changed check.** `AggregatedPolicy.ReusesTheShareOfASilentHostOnlyAfterItsRevocation` counted its 9 s and 13 s from the reply, which then followed the commit at once. It counts them from the command now.
