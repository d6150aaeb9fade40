# STALE-11: `abandon` undoes an acknowledged write-zeroes

Found by an independent test of the clients (model-labelled).

- **Symptom and cause:** A crashed host's write replaced the zeros. The agent had skipped a hole of one member, so the other stored no tombstone.
- **Fix:** None of its own. The script has held in 3 of 3 runs since the first fixes of STALE, presumably through the refusal of [STALE-5](STALE-5-abandon-changes-sector.md).
- **Test:** `agent/abandon_undoes_skipped_zeroes.py`.
- **Cost:** None of its own.
