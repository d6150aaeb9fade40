# ADMIN-13: `CAN STOP` ignored space

Found by an independent test of the operator's tools (model-labelled).

- **Symptom and cause:** After a first failure, an approved stop made overwrites wait for substitutes without room.
- **Fix:** `CAN STOP` requires that both copies of all data fit on the other active servers that are up.
- **Test:** `Space.AServerCannotStopUnlessTheOthersHaveRoomForItsGroups`.
- **Cost:** It says no until a server has reported to a new leader.
