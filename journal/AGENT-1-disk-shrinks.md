# AGENT-1: a resized disk shrinks after a restart

Found by an independent test of the host agent (model-labelled).

- **Symptom:** An agent that could not save its state restarted with the old size, and QEMU aborted.
- **Cause:** The agent announced a size before a restart could find it.
- **Fix:** A size is announced once the state file or its fallback copy ([AGENT-4](AGENT-4-unsaved-state.md)) has it.
- **Test:** `AgentRestart.ClientsSeeOnlyASizeThatSurvivesARestart` and `test_agent_restarts_with_the_size_that_it_could_not_save`.
- **Cost:** A resize waits while neither file can be written. A VM that starts after a reboot, with an outdated file and no manager, sees the old size until a manager answers.
