# SPACE-5: a thread limit or ENOMEM ended a node

Found by an independent test of growth and the admitted losses (model-labelled).

- **Symptom and cause:** I/O threads start on demand, and nothing caught the exception. `ENOMEM` from `io_uring_enter` failed a check.
- **Fix:** The executor continues with its threads, or on the loop, and retries after a minute. The thread that unmaps guest memory had the same
  fault, and now fails only that mapping. `ENOMEM` is retried like `EAGAIN`.
- **Test:** `TransferTest.ContinuesAtAThreadLimit`, and `io_uring_error_aborts_node.py` in `tests/reproductions`.
- **Cost:** None known.
