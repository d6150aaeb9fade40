# ADMIN-58: the steps wait for two reissued servers with new devices

Found by an independent test of the operator's tools (model-labelled).

- **Symptom:** 5 of 48 groups stayed unavailable, and the first printed step never ended (O18, O19; 2 of 2 runs).
- **Cause:** The pool refuses both old keys at once, and no step starts either server with its old device.
- **Fix:** `config generate` refuses this combination before it changes anything.
- **Test:** `ClusterEdits.RefuseNewDevicesForSeveralReissuedServers`, and `reissued_servers_with_new_devices.py`, which fails without the fix.
  After the refusal, the script replaces the devices without `--reissue`.
- **Cost:** That combination takes two edits.
