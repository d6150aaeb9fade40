# MOVE-25: An outdated renewal failed a migrating disk's writes

- **Found by:** seed 21011519 of the simulator, at 004b6fa.
- **Symptom:** The source of a migration got `EIO` for a write that no other host had overtaken.
- **Cause:** A fenced owner that receives its next attach epoch concluded that another process of its host had fenced it, and failed the writes in flight. The renewal was outdated:
  the destination's later epoch was the fence, and the order to stand by had not arrived yet.
- **Fix:** The renewal only suspends those writes. They fail once a session becomes exclusive, which shows that no later owner exists. They resume when an attachment shows that the disk has moved,
  and the rule of [MOVE-3](MOVE-3-repeated-write.md) then decides.
- **Review:** The first version resumed them when the servers refused the renewed session. That had two faults. If the order to stand by came before the refusal, the writes stayed suspended,
  and failed when the disk returned. And if the other process fenced the renewal too, they ran again after that process's writes.
- **Test:** `RenewalAfterFence.*`.
- **Cost:** A write that must fail gets its error up to one lease later.
- **Limit (from reading):** The refusal of a request does not name the fence. If the later owner has reached only servers that are evicted before the renewal opens, and no attachment arrives
  within the lease, the write still fails. If a second process and a migration coincide, it runs again, as it always did without a renewal.
