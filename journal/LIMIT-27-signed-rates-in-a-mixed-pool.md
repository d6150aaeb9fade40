# LIMIT-27: signed rates outlast a lower limit that only an agent of 0.3.0 has (open)

Found by the test of the fix of ACCESS-5, which causes it (model-labelled): `stress/stale_signed_rates_override_lowered_limit.py`.

- **Symptom:** A new agent reaches no manager, and an agent of 0.3.0 does. `policy set --limit 150` succeeds, but the policy still runs at 598 IOPS, against L14.
- **Cause:** 0.3.0 passes no signature on, and the ledger prefers signed rates while an account has them.
- **Not built:** Letting a higher unsigned revision lower the rates gives any former member that power again, which is the worse bug. The manager could tell the ledger's servers instead.
- It ends when that agent reaches a manager, or the other one is upgraded. The script is the expected failure.
