# ADMIN-47: in a rollback, the agent refused the QEMU that the earlier hook started

Found by an independent test of the host agent (model-labelled).

- **Symptom:** With the hook of 88abd4d and this release's agent, `virsh create` of an unprivileged QEMU failed with "vhost_backend_init failed" (U2, C14).
- **Cause:** That hook links no PID file, so since [ADMIN-26](ADMIN-26-grants.md) the guard took the disk for one without a domain.
- **Fix:** A socket that the hook has linked counts as that of a domain with an unreadable PID file. A PID link, a grant and an expected guest take precedence. The NBD socket stays closed.
- **Test:** `SocketGuardTest.AdmitsOneProcessToADomainsSocketWithoutAPidLink`; `earlier_hook_starts_refused_qemu.py`.
- **Cost:** While such a domain's disk has no guest and no grant, any one process of the group can connect to its vhost-user socket.
