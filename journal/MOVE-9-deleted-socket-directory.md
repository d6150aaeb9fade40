# MOVE-9: a repeated attachment disconnects a running VM

Found by an independent test of the host agent (model-labelled).

- **Symptom:** After the socket directory was deleted, `disk attach` replaced the export of a connected VM.
- **Cause:** Only the start created the directory, and the manager replaced every export that had failed.
- **Fix:** The agent recreates the directory and the hook's socket every second. An attachment replaces only a fenced export, and otherwise reports the failure.
- **Test:** `test_deleted_socket_directory_returns_and_keeps_the_clients` and `test_repeated_attachment_keeps_the_client_of_a_missing_socket`.
- **Cost:** None known.
