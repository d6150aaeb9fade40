# LIMIT-24: a rollback, a snapshot's new attachment or a change of policy forgets the limit's window

Found by independent recorded histories and a stress test on a real cluster (model-labelled).

- **Symptom:** 150 to 179% of the limit in the window around the command.
- **Cause:** The window belonged to its enforcer. A disk with a ledger charged its limiter nothing, and a ledger does not know the replies from before a disk has joined it.
  The manager kept a released lead by disk id, which a rollback and each attachment of a snapshot change.
- **Fix:** The limiter counts every reply of a limited disk, and is enforced whenever the disk's ledger lacks a part of the window: for 6 s after a change, across a restart and across owners.
  A released state names the ledger that knows its window. The manager keeps that state by the disk's name for 7 s, and assumes a whole window if it has none.
- **Rejected, by reasoning:** Enforcing the limiter always would give every disk of an aggregated policy the ownership lease and the waits after a forced attachment.
  A new ledger account that reports the last 5 s would charge the other members for them, and does not cover a disk that leaves.
- **Cost:** A disk of an aggregated policy has the limiter's memory, as other limited disks do. Its waits apply for 6 s after it joins. A limited successor or snapshot waits up to 5 s if no release is known.
  So does a disk of an aggregated policy in a leader's first 7 s.
- **Failed:** At first only a policy change that the leader had seen enforced the limiter. A join, a change of leader and an attachment within 5 s still gave 179%.
- **Result:** The original cases reached 96 and 97%.
- **Tests:** `LimitAcrossCommands.*`: 38 sequences of commands, from a disk's own limit and from an aggregated one, with large and small requests on each side.
