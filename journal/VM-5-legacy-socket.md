# A fenced VM reconnected to NAME.sock

Found by an independent test of admitted losses (model-labelled).

Before `upgrade finalize` every export had generation 0. The agent now stores the names whose export ended with a client, and
gives their later exports a generation. Tests: `HostAgentTest.SocketOfGenerationZero*`.

Cost: such an attachment's path changes if its host returns to 6332a21 or loses its state file before `finalize`.
