# QOS-8: a server that freezes in a cycle is not evicted

Found by a test of failures known from the field (model-labelled).

- **Symptom:** A server was stopped for 0.8 s of every 1.2 s, and a disk got 52% of its reservation for the whole minute.
- **Cause:** Each pause is below the failure timeout, and the timers are late for 67% of the time. Starvation required 70%, which allows for a loop that its own work delays.
- **Fix:** For a process that runs for under a quarter of the time, 50% suffices. The same rule keeps it out.
- **Test:** `EvictionTest.AProcessThatIsFrozenForTwoThirdsOfTheTimeIsEvicted`.
- **Cost:** The margin above the 38% that healthy shared machines have lost is smaller. Shorter pauses still miss windows, and evict no server.
