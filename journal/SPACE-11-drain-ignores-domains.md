# SPACE-11: the drain's check ignored failure domains

Found by an independent test of the operator's tools (model-labelled).

- **Symptom and cause:** A drain could not end, and overwrites waited for a full partial copy. The check summed the capacity of all domains.
- **Fix:** The check requires room for one copy outside each machine and domain. A full server also gives a partial copy back to a draining holder.
- **Test:** `Space.ADrainNeedsRoomOnEachOfTwoMachines`.
- **Cost:** A drain that has filled the other servers must be repeated once they have room.
