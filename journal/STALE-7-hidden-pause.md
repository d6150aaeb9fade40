# STALE-7: A pause that the clock missed extended a read lease

- **Found by:** an independent test of the admitted losses (model-labelled).
- **Symptom:** An isolated server whose clock stood still during a pause served 7 or 8 of 16 stale reads to a fenced host.
- **Cause:** Only the server's clock bounded the lease.
- **Fix:** The host's clock is a second witness. After 750 ms without a frame from a server, it marks the next request on each connection, and reads on
  that connection then need a later heartbeat. A shorter pause is covered by the failure timeout before the eviction.
- **Test:** `HiddenPause.*`. The script of the safety rules `ReadLease` and `WaitForLeases` now reads before the isolation too, because
  an idle connection has no lease.
- **Cost and limits:** The first read on an idle connection waits for a round trip between the members, or for the eviction of a silent
  one. If both clocks stand still, neither node can tell the pause from none, so only `read_lease_ms = 0` is safe.
