# RESTORE-9: A manager of 6332a21 ends an upgraded host's exports

- **Found by:** an independent test of the admitted losses (model-labelled).
- **Symptom:** With an empty etcd, that manager removed a host's socket.
- **Cause:** It names no pool, creates a new one, and sends a complete update without disks.
- **Fix:** Not fixed. An untested idea: accept a complete update from such a manager only if it lists one of the host's
  disks.
- **Test:** None yet.
- **Cost:** None.
