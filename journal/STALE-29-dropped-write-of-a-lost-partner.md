# STALE-29: A wiped or removed partner ended the wait for a dropped write

- **Found by:** a review of [STALE-23](STALE-23-replay-log-losses.md); shown on real processes by `lost_partner_hides_dropped_write.py` (model-labelled).
- **Symptom:** The full replay log has dropped a write, one of its servers is rolled back, and the other returns blank or is removed. Reads returned the older data.
- **Cause:** The host waited until no server was uncompared. A blank or removed server leaves that list without having restored anything.
- **Fix:** The map records the epoch at which a server's store was found stale, or was removed while uncompared. A host that suspects a rollback of earlier dropped writes then keeps the disk's reads waiting.
  `server abandon --accept-data-loss` clears that epoch, also for a server that is already removed.
- **Options that were not built:** `server remove` could require `--accept-data-loss` for every uncompared server, but that is the ordinary state after a power loss that one machine does not survive. A lost marker over the disk's whole range would destroy the intact sectors.
- **Cost:** one map field, which 0.3.0 neither sets nor reads. The host does not know the partner, so the wipe of any server has that effect while it suspects a rollback. The removal itself is not refused while the disk is attached, because only its host knows of the suspicion.
- **Tests:** `LostPartner.CausesNoStaleReadOfADroppedWrite`, `DroppedWrite.DelaysNoReadAfterAWipeWithoutARollback`.
