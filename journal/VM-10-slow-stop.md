# VM-10: slow requests froze a pause or a migration

Found by an independent test of guests (model-labelled).

- **Symptom and cause:** QEMU blocked for 20 to 100 s. A stop waited for every taken request, however long a trim, a large request or a deep queue
  took.
- **Fix:** After 2 s the device discards its requests and answers with the used index, as if the agent had crashed. It takes no request until the
  backend has ended the discarded ones, so none of them appears late.
- **Test:** `LifeCycle.StopReturnsSlowRequestsToTheRing`.
- **Cost:** A returned request is executed and charged again. On another host, the order between returned requests of different queues is lost.
