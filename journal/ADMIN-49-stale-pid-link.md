# ADMIN-49: a PID link from before a rollback locked a VM out at the next upgrade

Found by an independent test of migrations (model-labelled).

- **Symptom:** A domain was renamed after a rollback to 88abd4d. After the next upgrade, the agent refused its QEMU and its I/O hung (U1, C6).
- **Cause:** The hook of 88abd4d neither removes nor replaces `DISK.pid`, and the guard admits no process while that link dangles.
- **Fix:** The link counts only if the claim `DISK.domain` exists and is not newer. Otherwise [ADMIN-47](ADMIN-47-earlier-hook.md) applies.
- **Test:** `SocketGuardTest.PidLinkEndsWithItsClaim`; `rollback_leaves_pid_link.py`.
- **Cost:** If the clock steps back while the hook starts a domain, that domain counts as one with an unreadable PID file.
