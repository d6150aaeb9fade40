# Contradictions in the documents of 0.3.0

A review of all promises (model-labelled) found these pairs of statements. A sentence that was wrong or outdated is corrected.
Where a promise is right and the product breaks it, the promise stays as it is, and the exception is a [known issue](../docs/known-issues.md).

| # | Contradiction | Outcome |
| --- | --- | --- |
| K3 | "No write applies twice" and "keeps its write access", against VM-30 and VM-60 | nbd-restarts.md names the case in which the agent cannot tell two connections apart. The changelog's sentence is about connections that survive, and stays. Both bugs are open. |
| K4 | Whether a writer sees its own resend | protocol.md was wrong: it can, if it resends after a reply. |
| K5 | No connection regains its access, except across 0.2.1 or within one process | D11 stays. vms.md now says what the new order after an upgrade or a rollback means. The case within one process is in the fault model. |
| K6 | `EIO` after a forced attachment | C5 was outdated: those requests wait. It and vms.md list today's causes. |
| K7 | The README names only two exceptions to P4 | P4 stays. The README's row must also link to unread replies, polling drivers and shares. |
| K8 | Memory does not grow with the data | S10 stays, and GROW-9 is open, with a test. sizing.md links to it. "Under 1 GiB" in the changelog is the index's part. |
| K9 | `generate` names nodes that enforce no revocation | Outdated: the manager names none. The sentence is deleted. |
| K10 | A detachment revokes the token, but not a snapshot's | X4 stays. That was the bug ACCESS-7, whose fix revokes a snapshot's token too. |
| K11 | A snapshot's attachments leave no record | N6 stays: it describes a deleted snapshot, and the record of a detachment ends with the snapshot. |
| K12 | `snapshot create` takes all or none | cli.md and the API's description name the limit of snapshots.md: the manager's failure in a command for over 20 disks. |
| K13 | A failed export leaves nothing | N4 stays, and SNAP-5 is open. No program cleans up after `kill -9`. |
| K14 | An error changes nothing | O4 stays. cli.md names `disk detach --force`, whose message says that the detachment is stored. |
| K15 | Repeating an attachment changes nothing | The API's description names the source of a migration. |
| K16 | Overwrites continue in a full pool | S3 stays, and SNAP-3 is open. |
| K17 | No guarantee waits for the manager | architecture.md and qos.md name the shares before a finalization, and the former links to MOVE-7. R17 and B3 stay. |
| K18 | Which pause misses a window | The README's 150 ms is outdated. qos.md is right: 100 ms for a paced disk, and 40 ms at the limit. The 650 ms are the margin of a closed loop while the pool has room. |
| K19 | Results of builds before 0.2.1, given as today's | scale.md says so in its first sentence, and qos.md names its commit. The runs were not repeated. |
| K20 | How many seeds break P3 | The README's rate is outdated: it was one of 56,000. The audit's 11.1 s is FAIL-41. |
| K21 | The events that etcd keeps | O15 and the API's description omitted the 30,000 of reservations and failed requests. |
| K22 | `survives_server_loss` | The API's description has all three conditions. |
| K23 | `colocated_groups` | monitoring.md and the API's description have all three cases. |
| K24 | What a hook may call | X3 and the API's introduction have all four operations. |
| K25 | An agent's memory | sizing.md has the two further parts of vms.md. X15 stays: it bounds the memory of requests, which a paused NBD writer exceeds by up to 64 MiB. |
| K26 | A disk with reserved space never waits | S11 stays. With `rebuild_reserve = false`, the loss of one machine breaks it, as operations.md says. |
| K27 | Stores open without a migration | U3 now says that the conversion follows the finalization. |
