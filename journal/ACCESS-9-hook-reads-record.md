# ACCESS-9: a hook key read any disk's record

Seen once in a test of the guards on 0.3.0 (model-labelled), and reproduced in the simulator.

- **Cause:** A detachment answers with the disk's record, and `if_attached` makes it succeed for any disk. `check-restore` gave the disk's id.
- **Fix:** A hook gets only the name and the ended socket, and the id only if its host had an export.
- **Cost:** None for the hooks of 0.2.1 and 0.3.0, which read no other field. An error still tells a hook whether a name exists, and which host has that disk, because `virsh` must name the cause.

Test: `HookKey.ReadsNoRecordOfAnotherHostsDisk`.
