# SPACE-11: the drain's check ignored failure domains

Found by an independent test of the operator's tools (model-labelled).

- **Symptom and cause:** A drain could not end, and overwrites waited for a full partial copy. The check summed the capacity of all domains.
- **Fix:** The check requires room for one copy outside each machine and domain.
- **Test:** `Space.ADrainNeedsRoomOnEachOfTwoMachines`.
- **Cost:** None known. A drain with `--allow-overcommit` can still make overwrites wait, until `server undrain`.
