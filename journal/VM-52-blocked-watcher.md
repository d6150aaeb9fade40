# VM-52: a leader that hung blocked `flowdisk-watch`

Found by reading the code (model-labelled).

- **Symptom:** After one unanswered `allow-migration`, the watcher sent no other. A new leader refuses a domain's migrations without that call.
- **Cause:** The call had the timeout of every change, 180 s, and was never repeated at another manager.
- **Fix:** It is idempotent, so it goes to the next manager after 3 s.
- **Test:** `test_watcher_repeats_a_request_that_the_leader_never_answers`, with a mock manager. It was not reproduced with a real one.
- **Cost:** A leader that takes over 3 s gets the call again.
