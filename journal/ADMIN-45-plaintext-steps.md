# ADMIN-45: the steps for a change of `plaintext_data` blocked

A lead of an independent test, which its fixer reproduced (both model-labelled).

- **Symptom:** `flowdisk wait` timed out before the restarts of the second and third server.
- **Cause:** The steps were a rolling restart, but a restarted server cannot connect to the others.
- **Fix:** The steps wait once, before the first server's restart, and not again.
- **Test:** `ClusterEdits.OmitWaitsWhileNodesDifferInPlaintextData`. `deployment/change_plaintext_data_as_printed.py` had no failed step or request and
  no wrong sector in 3 of 3 runs under load.
- **Cost:** None. I/O waits as documented: 15 s in one run with three servers and 5 s between restarts.
