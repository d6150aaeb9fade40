# SPACE-32: a returning server gave its group to a holder without room

- **Found by:** a sweep of simulator seeds (model-labelled). It was not shown on processes.
- **Symptom:** In a full pool without a rebuild reserve, one group kept one copy and its writes waited without end, although every server was up.
- **Cause:** A server returned at 101% of its capacity, and gave a group back to its substitute. That one had yet to copy a group of its own, and now needed 150%.
  No server had the room for a whole group afterwards.
- **Fix:** A holder with an unfinished home copy gets a group only if all its groups then fit, or it stays emptier than the donor.
- **Test:** `ReturnOfPartialCopy.*`.
- **Cost:** In that case, overwrites may wait for the full donor until the holder has finished its copies.
