# VM-16: the hook started a domain before finalize

Found by an independent test of the clients (model-labelled).

- **Symptom and cause:** A rollback of the host hung the guest. The hook skipped the manager, and so its check, for a disk that was attached already.
- **Fix:** The hook asks the manager for such a disk too, and obeys this refusal.
- **Test:** `tests/reproductions/guests/hook_starts_domain_before_finalize.py`.
- **Cost:** One request per start.
- **Limits:** An agent does not know whether the upgrade is finalized, and a start must not need a manager. So while no manager answers, the domain
  starts.
