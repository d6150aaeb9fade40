# ACCESS-6: a hook key took back a disk that was detached by force

Found by a test of the guards on 0.3.0 (model-labelled): `guards/hook_retakes_disk_after_forced_detachment.py`.

- **Cause:** "Not among the fenced hosts" stood for "detached without force", and the hook's own detachment removes that entry. So did an admin's confirmation.
- **Fix:** The record says whether its last detachment was forced, until the next one. A record of 0.3.0 gets that mark when the entry is removed.
- **Cost:** One catalog field, which 0.3.0 keeps but does not enforce. A hook with the domain's UUID is still accepted: that is [ADMIN-24](ADMIN-24-former-host.md).

Test: `HookKey.TakesBackNoDiskThatWasDetachedByForce`.
