# ADMIN-53: the steps wait for a moved server with a new device

Found by an independent test of the operator's tools (model-labelled). A regression.

- **Symptom and cause:** The device's step started the server at its new address. The `server update` that lets it join followed `flowdisk wait`, which never returned.
- **Fix:** A moved server gets its blank device between `server update` and its start. By the code, a new device with a change of `plaintext_data` blocks a wait too, so that pair is refused.
- **Test:** `ClusterEdits.ReplaceTheDeviceOfAMovedServerAfterItsUpdate`, and `moved_server_with_new_device_waits.py`, which fails without the fix.
- **Cost:** That pair takes two edits.
