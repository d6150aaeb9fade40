# SPACE-2: unusable capacity lowered the data limit

Found by an independent test of the store (model-labelled).

- **Symptom and cause:** A device of four times the size made a pool full at 46%. The room for a rebuild was divided by the whole capacity, and that
  one share applied to every server.
- **Fix:** `compute_rebuild_space` clips the largest machines or domains to the lowest level that leaves the room unchanged. Limits, balancing and
  free space use the clipped capacities.
- **Test:** `Space.ALargerDeviceDoesNotMakeThePoolFull`, `RebuildSpace.CapacityThatAddsNoRoomDoesNotLowerTheLimitsOfOthers`.
- **Cost:** None known. The sum of the limits is unchanged.
