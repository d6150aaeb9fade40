# ACCESS-5: a former member's host sets an aggregated limit for all others

Found by an independent test of the guards on a real cluster (model-labelled).

- **Symptom:** One draw with the highest revision and a limit of 1 stopped the policy's disks on another host, also after `policy set`. Another one removed the limit.
- **Cause:** The ledger adopted the rates of the highest revision that any host stated. The policy's token never ends.
- **Fix:** The manager signs the token, the rates and the revision. The highest signed revision counts. An old signature has a lower revision than any later change, so a replay changes nothing.
  Release 0.3.0 signs nothing, so unsigned rates count too, but never while an account with signed ones exists.
- **Cost:** About 50 bytes in each draw and attachment. A server verifies a signature only when the revision rises.
- **Result:** The original case got 494 and 497 IOPS of 500.
- **Tests:** `ForgedRates.*` and `PolicyRatesTest.*`.

## A former member uses up the limit

A host that knew the token could still claim a window's tokens with one draw, and the reservation above the even shares.

- **Fix:** A server asks the manager which policies a host has, when that host names a token that it is not known to have. The manager tells all servers 5 s after a host has lost a disk of a policy.
  The draws of any other host go to a ledger of its own, and its demands are ignored. The connection names the host, so this covers agents of 0.3.0 too.
- **Result:** With `--consume`, the other host got 493 IOPS of 500 instead of 326 (one run).
- **Cost:** A host's first draw at each server, and the first under each leader, takes a round trip to the manager. If that leader has just hung, the draw waits up to 2 s. Its first demand is ignored, for one round of 50 ms.
  Each later draw and demand takes two lookups. A pool without an aggregated policy sends nothing. No format change.
- **Tests:** `FormerMember.*`, `PausingMember.LosesNoShareToAFormerMember`, `LimitLedger.SharesTheLimitWithAHostThatJoinsThePolicyLater` and `former_member_controls_aggregated_limit.py --consume`.

| Option | Why not |
| --- | --- |
| Asking the manager before each draw of a former member | Measured: an honest host that had missed `disk set-policy` got 5 IOPS of 500. |
| Trusting the restored catalog | Measured: two hosts got 398 IOPS of 200, because the backup lacked the disk of a silent one. A host now counts as a member until it has connected. |
| Refusing a former member's draws | By reasoning: the disk of a host that has missed `disk set-policy` would stall until it reaches a manager. |
| A pool version with a signature that names the host and the attach epoch | Not built. A disk that leaves a policy needs a new kind of stored revocation, and the hole would stay until the finalization. |

**Open:** Without a manager's answers, every host counts as a member, because an honest new member must not get a second limit. `--consume --no-manager` gave 333 IOPS of 500.
The same holds in a leader's first 5 s, under one of 0.3.0, and for a host that has not connected since a restore.
