# SPACE-31: Requests that waited for space stopped a limited guest

- **Found by:** a trace of the lead that a trim can wait behind a read (model-labelled). The fix of [SPACE-23](SPACE-23-waiting-writes-fill-window.md) had left this case.
- **Symptom:** With overwrites waiting for a full substitute, a limited vhost-user guest's read of another sector timed out. In the simulator, so did the discard that would have made room,
  also behind reads that overlapped one waiting write.
- **Cause:** Those requests kept the one second of the limit that a device takes from its rings, so it took no other.
- **Fix:** While all fragments in flight are blocked, the device releases that budget once a second. That also covers disputed sectors and unavailable groups, which were not tested.
- **What else that bound did:** Without it, a paused guest collected replies, and exceeded a window by 31% in the simulator. And after a stop, the device waited while the replies of its returned
  requests passed the limit. Until the released requests have ended, a lagging guest's replies are therefore deferred as over NBD, and those of returned requests are dropped.
- **Test:** `LimitedGuestWithoutSpace.*` has a case that fails without each of the three parts. `guests/waiting_overwrites_stop_limited_guest.py`.
- **Cost:** After a long stall, a limited guest can have up to 64 MiB in the agent. Until that has drained, a stop can take 2 s, and one queue with unread replies holds back those of the others.
