# SNAP-5: A failed export left its snapshot attached

- **Found by:** the independent record, and then `failed_export_leaves_attachment.py`.
- **Symptom:** The agent and its socket holder end during `snapshot export`. The command prints two errors, and the next `snapshot delete` is refused.
- **Cause:** A restarted agent expects its clients back for 20 s, so it refuses the command's detachment.
- **Fix:** The command forces the detachment if it has lost its connection. Forcing it after every failure would also end a second export that shares the attachment.
- **Cost:** If that agent stays down, the servers remember the host until the snapshot ends, as after any forced detachment.
