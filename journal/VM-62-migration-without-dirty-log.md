# VM-62: a migration corrupts guest memory if the agent and its holder end together

Found by a script for the limit that [VM-34](VM-34-lost-dirty-log.md) admitted, with a Linux guest and QEMU 7.2 (model-labelled). **The corruption remains. It is now reported, and no longer reaches the disk.**

- **Symptom:** The migration completes, and the destination's page cache is wrong. Health stayed `ok`.
- **Cause:** QEMU discards the dirty log at the close, and switches before it has reconnected. No process of flowdisk has the connection then.
- **Change:** A ring that runs with a dirty log has a [flag](../docs/vhost-user.md#protocol) in guest memory, from before QEMU copies the first page. The answer to a stop clears it, whether the agent or the holder gives it.
  A device that starts with the flag in a new QEMU process fails every request until the guest resets it, on any later host too. The destination has then written nothing, so the source can continue if it still exists.
- **Cost:** The requests also fail if no page was lost, as for an idle disk. The first version also failed an intact guest: [VM-73](VM-73-cancelled-migration.md).

| Option | Result, by reading |
| --- | --- |
| A flag in every running ring | A VM that is saved while its agent is down has lost nothing ([VM-9](VM-9-save-around-restart.md)), and would be refused. |
| Refuse the start of the rings | QEMU logs that, closes the connection and runs the guest. Failed requests at least reach the status. |
| Make QEMU's load fail | It checks the ring's indexes against each other. The driver reads the used index, so the agent cannot keep a wrong one there. |
| Leave a message of the start unanswered, so that the guest never runs | QEMU 7.2 waits for none after the ring's addresses, unless the back end offers `STATUS`. Not built: the holder would have to serve that feature too, and QEMU would hang until it is killed. |
| Complete a request only after QEMU has read its pages from the log | Each request would wait for a pass over the memory. |
| Keep the sockets in systemd's descriptor store | Not built. It would prevent the loss under systemd, but not at the end of a container. |

## Limits

- The guest runs with wrong memory until someone acts, and can pass it on over the network or to other disks.
- A ring whose page QEMU copied within a completion lacks the flag. Any other ring of the device suffices.

## Tests

`LostLog.*` and `test_holder_that_answers_a_stop_confirms_the_dirty_log`. `migration_without_holder_corrupts_memory.py --variant together` still fails, because it checks the page cache.
