# STALE-33: A write is lost after a rollback that no running node can notice (open)

- **Found by:** a reading of the manual, and `rollback_loses_write_for_good.py --variant late` on real processes (model-labelled).
- **Symptom:** As in [STALE-32](STALE-32-write-in-doubt-on-a-late-partner.md), but a client reads the sector before the partner returns. It gets the older data, then and afterwards.
- **Cause:** Every running node has the same state as after a plain power loss just before the write. See [An undetectable rollback](../docs/protocol.md#an-undetectable-rollback).
- **Why it stays:** A read could wait for the partner, or fail. Every disk would then stop whenever one machine does not return from a power loss, against P3. After the read, restoring the write would break P2 in the history in which it was never acknowledged.
- **Change:** the returning partner reports the write that it discards, as a `disk_changed` event.
- **Test:** `WriteInDoubtOnLatePartner.IsNeverReadAsOlderData` checks the event, and is the expected failure.
