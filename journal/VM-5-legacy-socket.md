# VM-5: a fenced VM reconnected to NAME.sock

Found by an independent test of admitted losses (model-labelled).

- **Symptom and cause:** Before `upgrade finalize` every export had generation 0, so a fenced VM reached the next export of that name.
- **Fix:** The agent stores the names whose export ended with a client, and gives their later exports a generation.
- **Test:** `HostAgentTest.SocketOfGenerationZero*`.
- **Cost:** Such an attachment's path changes if its host returns to 6332a21 or loses its state file before `finalize`.
