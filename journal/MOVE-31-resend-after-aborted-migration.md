# MOVE-31: an NBD resend replaced the write of an aborted migration's destination

- **Found by:** a script for the limit that [MOVE-26](MOVE-26-repeated-write-after-migration.md) admitted, with QEMU's client (model-labelled).
- **Symptom:** The source's agent and holder end with write 1 applied and unanswered. The destination writes 2 and is detached. QEMU reconnects and resends, and write 2 is lost (P2).
- **Cause:** Only a write that the holder had kept counted as a repetition. NBD does not mark a resend.
- **Fix:** Every write in the first second of a reconnection counts as one (`ResendWindow`), so the refusal of MOVE-26 applies. That includes a client that has closed its connection with a write in flight.
- **Cost:** After such a migration, and until the source's first new write, the new writes in that second fail too.
- **Limit:** A client that pauses for over a second between two resends.
- **Test:** `Resends.FailAfterAnotherHostHasWritten` and `resend_replaces_write_of_destination.py`, whose resend now gets `EIO`.

| Option | Result, by reading |
| --- | --- |
| Until the connection's first reply | The first resend is refused at once, while the others are still in the socket. They would pass. |
| For the whole connection | A VM that reconnects days later could never write. |
| One deadline | A pause of the agent would end it with resends in the socket. The window has ten steps, and a pause takes one. |
