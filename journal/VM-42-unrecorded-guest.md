# VM-42: a restarted agent gave the disk of a guest that it had no record of to a second writer

Found by reading the fix of [VM-39](VM-39-idle-nbd-writer.md) (model-labelled).

- **Symptom:** A libvirt domain started on the disk of a guest that had not reconnected, in each of the first six cases below (C14, B2).
  After an upgrade from 88abd4d, two processes of the group wrote to such disks, and both guests were then locked out.
- **Cause:** The agent took a missing record of a guest for the absence of one.
- **Fix:** `GuestRecord` has the process of the guest on either socket. A process that the agent cannot identify is recorded as a pattern, which counts as running until a reboot.
  An expected guest counts for the hook, the guard and `disk detach`.

  | Case | Record |
  | --- | --- |
  | a crash before the lazy save | the link `EXPORT.guest`, written before the first write is submitted |
  | a lost state file | the same |
  | a vhost-user guest before its reconnection | its process, from the negotiation of features. The socket holder's placeholder negotiates nothing. |
  | the state of 88abd4d says only that there was a client | any process that started before the first upgraded agent |
  | the writer is in another PID namespace | any such process of its user |
  | `/proc` hides the writer | its id, which `kill` with signal 0 checks |
  | the agent closes the connection of a paused writer for its unread replies | its process |

- **Domains of the hook of 88abd4d** have no `.pid` link, so after the upgrade a backup of the group that reconnected first kept their QEMU out, as in VM-25.
  The guard now admits every process that matches the pattern until one is the guest.
- **Test:** `tests/e2e/test_disconnected_guest.py`, whose seven tests failed before; `SocketGuardTest.AdmitsOnlyAProcessThatMayBeTheUnidentifiedGuest`; `group_takes_disk_after_upgrade.py`.
- **Cost:** If an unidentified client ends without another write, its disk needs a write by root or `disk detach --force`. That includes a backup that was connected at the upgrade ([VM-49](VM-49-ended-client.md)).
- **Upgrade steps:** 88abd4d stores no process, so an earlier process of the group looks like the guest unless a [grant](ADMIN-26-grants.md) excludes it.
  88abd4d also forgets an idle guest 20 s after its own restart, so the admin checks the client counts first.
- **Rejected, not built:** Holding the first write until the state file is durable. It stalls with that file system, and does not cover a lost file.
