# VM-68: writes before `NBD_CMD_DISC` were dropped if the client closed at once

Found by an independent test of the clients (model-labelled). These writes have no reply, so no acknowledged one was lost. It has two causes, and one remains.

## A close with an unread reply: fixed

- **Cause:** Such a close sets `ECONNRESET` on the agent's socket. `recv` returns the queued bytes first, but `recvmmsg`, which the agent uses since [VM-30](VM-30-resend-equals-new-write.md), returns the error.
- **Fix:** The error occurs once, so `RetainedFile::receive_bytes` repeats the call. It costs nothing otherwise.
- **Test:** `test_nbd_disconnect.py`.

## A close under backpressure: open

Beyond 1,024 requests or the memory limit, the agent reads no further, and takes a hang-up for the end of the client. It does not see the disconnect in the socket.

Reading on at the usual pace was rejected, and not built: those writes would take effect after another connection has read their sectors, which P2 forbids for a client that has ended.
They would have to enter the order at the hang-up, and the inflight log has no slots for them. A client that waits for its replies or for the agent's close, as libnbd does, loses nothing.

**Test:** `writes_before_disconnect_are_dropped.py --variant backpressure` fails.
