# Where the time goes at full size

## The question

`scenarios/local-fleet.toml` uses all 32 cores of one machine at a tenth of the target's rate, so its misses say only that the machine is full.
It cannot say what limits 1.2 million units/s when every server has cores of its own: the servers' logic threads, the agents, the network, or waiting for the slowest server.
That decides what to speed up first. 96 server machines of 4 cores carried 520,000 units/s with 0.2.1, so the smallest pool that might carry the target has 96 of 8 cores,
and 100 such machines for the 400 agents and their load generators.
