# LIMIT-7: shares withhold a reservation

Found by independent tests of rates (model-labelled).

- **Symptom:** An aggregated policy got 3 to 33% of its reservation, with status `ok`.
- **Cause:** One brief wait made a disk's demand unbounded. The detector held a disk to its share of the limit while a manager was connected,
  and always to its share of the cap.
- **Fix:** Hosts report their backlog, and a demand is eight times the rate plus that backlog. Unused rate goes to the disks that wait. The detector
  holds a disk to its part of the reservation and of the policy's cap, whatever its shares are. After such a wait it counts the reservation of each
  moment, because the lowest of a window hid the miss of disks that take turns.
- **Test:** `AggregatedPolicy.ShortBurstsOfOtherDisksLeaveABusyOneTheReservation`, `WithheldReservation`, `AlternatingLoad`.
- **Cost:** A disk that wakes up beside a saturating one needs two reports instead of one for its full share. Three optional fields.
- **Later fixed by the [ledger](limit-ledger.md):** The policy still misses its reservation, now with a report, while load moves between its disks (1,264 to 1,556 of 2,000 IOPS in one run)
  or a share is frozen. A silent host may be
  using its share, so P4 forbids giving it away. Load that moves would need the limit exchanged through a server, like the reservation.
- **Failed attempt:** With a division every 50 ms instead of 500 ms, alternating load got 1,672 to 1,904 of 2,000 IOPS instead of 1,246 to 1,570, in one run each.
  All 221 windows still missed, and each step is a write to etcd and to the state files, so it was dropped.
