# FAIL-19: a limited disk waited 12 s after a pool restart without one server and its host

- **Found by:** an independent check of recorded histories (model-labelled), at seed 706 of the profile `clocks`.
- **Symptom:** All servers and a disk's host are killed, three of four servers start, and the disk is attached elsewhere by force. At a limit of 500, its first read took 12.2 and 12.4 s (B3), and 11.9 s at 88abd4d.
- **Cause:** Two waits ran in sequence. The last group is fenced when the missing server is evicted, after 6 s. The limiter's wait of up to 6 s counted from that fence.
- **Fix:** It counts from the *cutoff*, the time after which no request of an earlier session can have renewed the ownership lease. `SessionOpener` computes it from the servers' new `OpenReply.unanswered_servers`.
  The wait for read leases, which protects the data, is unchanged.

## Why the limit holds

The limiter needs a time after which no write or probe of an earlier session succeeds, and no read that arrives over one read lease later. A group's fence is such a time.
So is an earlier time *t*, if the group has a *witness*:

1. By *t*, the witness has fenced durably and is a full copy. Every group epoch without it has then ended, as the eviction of its partner at *t* would also require.
2. It has the same `join_epoch` at the group's fence, so it was a member of every group epoch in between. Each write needs it, and it refuses them.
3. Every server of the map, the witness included, either has fenced by *t* with its present process, or is unanswered: the witness's process had answered none of its heartbeats when it fenced the final group epoch.
   The former refuse every request. The latter need such an answer for each probe, and one within the read lease for each read. Later answers carry the newer map, and confirm no earlier group epoch.

The cutoff is the latest of the groups' times. Without a witness, as with servers of 88abd4d, a group's time is that of its fence.

**Rejected:** counting from the first member's fence, as the finder proposed. A heartbeat confirms the map and not the fence, so a running server that only the new host cannot reach still answers the old host's probes.
Built that way, the highest window was 154% (`Limit/UnfencedServer`).

## Results

- **Tests:** `LimitAfterPoolRestart.WaitOverlapsTheStartTimeoutOfAMissingServer` fails without the fix. The script's read took 7.9, 8.5 and 8.2 s, and 8.4 s without a limit. Seeds 19190001 to 19192000 passed.
- **Cost:** One optional field, which is empty once a server has answered all others.
- **Not covered:** a server that starts just before its eviction ([FAIL-21](FAIL-21-late-server.md), fixed since). In FAIL-16 and MOVE-23 all servers run, so there is no earlier cutoff.
