# The only intact copy was dropped

Found by an independent test of the store (model-labelled). A returned server dropped its group after 30 s, during the repair from it.

- **Cause:** A member with lost markers counted as a copy.
- **Fix:** Before a drop, the server scans every member's durable extents, and keeps the group while it has a version that one has lost.
  `server remove` and `server abandon` gave such a copy up too. While a repair waits for the server, the first is refused and the second needs `--accept-data-loss`.
- **Test:** `DelayedRepair`
- **Cost:** One extent listing per member and drop. The group's space stays in use until the repair.
