# VM-37: A guest hangs if it migrates just after its agent's upgrade

- **Found by:** an independent test of clients (model-labelled).
- **Symptom:** In 4 of 4 runs, a migration that ended before QEMU had reconnected lost the requests in flight. One that began 4 s later held.
- **Cause:** An agent of 88abd4d does not keep the incomplete requests in the available ring ([VM-9](VM-9-save-around-restart.md)).
- **Not fixable in this release:** Until QEMU reconnects, the new agent has neither the guest's memory nor the record of its requests. QEMU does not migrate
  that record, and asks no flowdisk process before it switches. The upgrade steps now exclude such a migration.
  In QEMU 7.2.22, `vhost_virtqueue_stop` falls back to the used index after a close, and `vhost_user_blk_set_status` does nothing while disconnected.
- **Test:** `guests/migration_after_agent_upgrade_hangs_queue.py` is expected to fail. Its `--control` lets QEMU reconnect first.
