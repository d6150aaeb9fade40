# VM-14: the hook left an attachment or a claim

Found by an independent test of guests (model-labelled).

- **Symptom and cause:** A later start was refused. `release` tried once, while a restarted agent still expected its client. `virsh detach-disk` calls
  no hook, so its claim stayed.
- **Fix:** `release` retries for up to 30 s while the export has no connection. A domain takes over the claim of one whose live XML no longer has the
  disk.
- **Test:** `test_release_waits_until_a_restarted_agent_expects_no_client`, and `tests/reproductions/guests/hook_leaves_attachment_behind.py`.
- **Cost:** Such a stop of a domain takes up to 30 s.
