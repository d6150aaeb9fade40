# RESTORE-59: An agent of 0.3.0 took the attach epoch of a restore for a takeover

- **Found by:** a test of the fix of [RESTORE-47](RESTORE-47-returning-site.md), which caused it, before its release (model-labelled).
- **Symptom:** After a metadata restore, each disk of such an agent paused: 2.21 s in `restore_deposes_released_agent.py`. The agent also dropped its logged writes, so a store's rollback could cause a stale read.
- **Cause:** The renewal skips to an attach epoch above the restore's. Release 0.3.0 ignores `renewed_attach_epoch`, and knows only a renewal by one.
- **Fix:** The manager renews the epoch only once the owner's agent has returned its `HostConnection`, which 0.3.0 does not know. The renewal then follows the agent's upgrade.
- **Cost:** Until then, a lost site that returns can take that disk, as in 0.3.0 (RESTORE-47). No format or message changes.
- **Test:** `RestoredOwner.KeepsItsAttachEpochWhileItsAgentIsOfRelease030`.

| Option, not built | Why not |
| --- | --- |
| Renew such an agent's epoch while the pool is settled. | The pause stays, and a crash within 0.5 s of it still loses the log. |
| Make the agent stand by, and return its log under the new epoch. | Beside an unavailable group the drain does not end, and the next session waits for every group, against P3. |
