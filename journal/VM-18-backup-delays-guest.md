# VM-18: a limited guest waited for a backup's queue

Found by an independent test of the clients (model-labelled).

- **Symptom and cause:** Each request of the guest, and its pause, took up to 19 s. All connections shared one FIFO queue before the limiter.
- **Fix:** A request follows its own connection's waiting requests and about as many units of the others. VM-10 bounds the pause.
- **Test:** `VhostUser.LimitedGuestDoesNotWaitForTheQueueOfABackup`.
- **Cost:** The first version caused [LIMIT-9](LIMIT-9-queue-scans.md).
