# ACCESS-3: A snapshot's reader could make servers exit

- **Found by:** a test of the guards on real processes, `snapshot_reader_stops_servers_with_replay.py` (model-labelled).
- **Symptom:** After a replay of a read-only session and a rebuild, each open of that reader ended a server: 49 to 57 exits in 30 s.
- **Cause:** The replay stored extents under the reader's id, as in [ACCESS-2](ACCESS-2-replay-into-sealed-layer.md). Their copy raised a fence, and an open of a disk with a fence looked up a first session, which a reader lacks.
- **Fix:** The common check refuses the replay, and a reader's watermarks are ignored. `is_first_session` accepts a missing entry, so a store that already has such a fence serves again.
- **Cost:** none.
- **Test:** `RawReplay.OfASnapshotsReaderIsRefused`.
