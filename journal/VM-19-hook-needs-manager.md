# VM-19: a domain that has waited for its agent needs a manager

Found by an independent test of the clients (model-labelled).

- **Symptom and cause:** The agent listed an export whose start was pending as unusable, so the hook asked a manager.
- **Fix:** None of its own. The script has held in 3 of 3 runs since the fixes of the hook.
- **Test:** `guests/hook_needs_manager_after_agent_start.py`.
- **Cost:** None of its own.
