# LIMIT-15: a disk that was deleted just after its detachment kept its aggregated share for 10 s

Found by an independent test of the clients (model-labelled). A regression since 88abd4d.

- **Symptom:** After 13 to 87 cycles of attach, detach and delete, the policy's next attachment took 9.8 to 9.9 s.
- **Cause:** A round of `ShareBalancer` between the detachment's commit and the host's release stored the expiry for a silent host.
  Only the next round shortened it, and a deletion before that round erased the released lead.
- **Fix:** `AttachmentFeed` tells the balancer of each release, which shortens the expiry at once.
- **Test:** `AggregatedPolicy.ReusesTheShareOfADiskThatIsDeletedJustAfterItsRelease` and `tests/reproductions/agent/deleted_disk_keeps_aggregated_share.py`.
- **Cost:** One map lookup for each release.
