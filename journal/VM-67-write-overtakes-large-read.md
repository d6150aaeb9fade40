# VM-67: a write overtook a part of a read above 32 MiB

- **Found by:** a script for a limit that the manual admitted (model-labelled).
- **Symptom:** A vhost-user read returned one half of a later write.
- **Cause:** The order of all connections knows only the current part of a request, and the device's own order had the whole range only for a write.
- **Fix:** Such a read stays in the device's order until its last part starts. It leaves when a part stalls, and it still does not wait for a write that waits for space.
- **Cost:** An overlapping write waits for the whole read.
- **Test:** `ReadOfSeveralParts.*` and `write_overtakes_large_read.py`.
