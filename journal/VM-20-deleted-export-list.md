# VM-20: no domain starts after a host's sockets were deleted

Found by an independent test of the clients (model-labelled).

- **Symptom and cause:** The agent created the socket of its export list only once.
- **Fix:** That of [MOVE-9](MOVE-9-deleted-socket-directory.md).
- **Test:** `guests/deleted_export_list_blocks_starts.py`.
- **Cost:** None of its own.
