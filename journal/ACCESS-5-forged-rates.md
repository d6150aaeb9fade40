# ACCESS-5: a former member's host sets an aggregated limit for all others

Found by an independent test of the guards on a real cluster (model-labelled).

- **Symptom:** One draw with the highest revision and a limit of 1 stopped the policy's disks on another host, also after `policy set`. Another one removed the limit.
- **Cause:** The ledger adopted the rates of the highest revision that any host stated. The policy's token never ends.
- **Fix:** The manager signs the token, the rates and the revision. The highest signed revision counts. An old signature has a lower revision than any later change, so a replay changes nothing.
  Release 0.3.0 signs nothing, so unsigned rates count too, but never while an account with signed ones exists.
- **Remainder, open:** A host that knows the token can still claim tokens, and so use up the limit for 6 s with each draw. It can claim the reservation above the even shares too.
  A signature that also names the host and an attachment would end with that attachment's revocation. It protects nothing while servers answer unsigned draws, and only a pool version proves that no agent of 0.3.0 remains.
  The fields that such an agent passes on cannot carry it: servers of 0.3.0 compare the whole attachment token, and the ledger token is the ledger's key.
- **Cost:** About 50 bytes in each draw and attachment. A server verifies a signature only when the revision rises.
- **Result:** The original case got 494 and 497 IOPS of 500.
- **Tests:** `ForgedRates.*` and `PolicyRatesTest.*`. `former_member_controls_aggregated_limit.py --consume` shows the remainder.
