# STALE-26: Nothing saved the replay log of a stalled agent

- **Found by:** a variant of [STALE-25](STALE-23-replay-log-losses.md)'s test, `stopped_agent_never_saves_replay_log.py --variant frozen`.
- **Symptom:** The agent is suspended just after a write, the servers crash, and the host loses power 5 s later. A rolled-back server then serves older data.
- **Cause:** The socket holder saved the log only when its agent had ended.
- **Fix:** The agent's event loop increments a shared counter every 250 ms. After two checks without a change, the holder saves the log from the shared memory.

## Options

Only the chosen one was built.

| Option | Why not |
| --- | --- |
| The holder kills a stalled agent | A debugger or a short shortage of memory would restart every connection, and a process in uninterruptible sleep does not end. |
| The holder saves each record that is a second old | A busy host would write up to 16 MiB per second throughout an outage of etcd. |
| The holder reads the process state in `/proc` | It misses a deadlock and an endless loop. |
| The holder writes `replay-log`, as after a kill | The live agent has the directory's lock, and both writes and removes that file. |

Each holder has its own file, so none overwrites or removes a log that only its predecessor had. An agent loads all of them, and removes those once its state file has the writes at risk.
The holder removes its file after 12 further heartbeats, or after its save at the agent's end. A file that stayed would be imported by a start months later.

The agent may resume during the copy, and a torn record would mark sectors with a version that no server has. The holder therefore copies twice, and tries again at the next check if the copies differ.

## Cost

From reading. No time was measured.

- One more timer in the agent and one more thread in the holder, each with four wake-ups per second.
- One durable write per stall of over 500 ms, if the log is not empty.
