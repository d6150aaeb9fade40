# ADMIN-69: steps of the manual that failed or misled

Found by a test that followed the manual on 0.3.0 (model-labelled). Each cause is an omission in a text, and no fix has a cost.

| Symptom | Fix |
| --- | --- |
| `src/api/openapi.yaml` defined `Protocol` twice. | It has one definition. |
| Step 7 of the site procedure took printed steps that restart the lost site's nodes. | It excludes those nodes. |
| Its step 5 omitted that disks from after the backup are orphans, and a lost manager in `client.toml` delayed each command by 2 s. | Steps 5 and 2 say so. |
| After `orphan recover ID NAME` for a rolled-back disk, `NAME` vanished and `recovered-ID` appeared. | The command's help and the manual say so. Its output does not, because the name changes only after the reply. |
| `config generate` said to stop a working server for a new device, and the manual to drain it. | The printed step names the drain. |
| The udev rule covered one device for each machine. | The manual has the rule for `drives`. |
| A running server in its rejoin delay was only `down (does not answer X)`. | Its problem adds that its process runs, and that its log has the delay. `flowdisk wait` prints that at its timeout. |
| Nothing said that `disk recover` needs an admin. | The provisioner's rights say so. |

Test: `PoolStatusTest.ServerInItsRejoinDelayDiffersFromACrashedOne`. The corrected site procedure was not run again.
