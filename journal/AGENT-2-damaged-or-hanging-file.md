# AGENT-2: a damaged or hanging state file stops the agent

Found by an independent test of the host agent (model-labelled).

- **Symptom:** One flipped bit ended the agent at every start. With a hanging file it neither stopped nor started.
- **Cause:** The checksum did not cover the format version. The load ran on the event loop, and the exit joined a thread that never returned.
- **Fix:** The file has a second copy of the version. A thread makes the system calls; a load fails after 1.5 s and a save after 5 s, and the exit does not wait for the thread.
- **Test:** `AgentRestart.NoFlippedBitOfTheStateFileStopsTheAgent` and `StateFileFault.Hanging*`.
- **Cost:** One more thread. An exit can take 5 s. An agent still waits at its start if the state directory or its lock file hangs, because two agents must not share it.
