# VM-9: a save around an agent's restart lost the VM

Found by an independent test of guests (model-labelled).

- **Symptom and cause:** An image that was saved during an outage had a dead queue, and a migration lost requests. It has only the used index, and the
  agent completes out of order. An image that was saved after the outage did not load, because QEMU starts the rings of a paused VM when it
  reconnects, and then saves an outdated index.
- **Fix:** The available ring's slots from the used index on always hold the incomplete requests. The connection stays open during the outage (VM-7),
  so a pause stops the device.
- **Test:** `LifeCycle.GuestThatWasSavedDuringAnOutageRepeatsExactlyItsIncompleteRequests`, `test_guest_migrates_during_an_outage_of_its_agent`.
- **Cost:** A completion stores one 16-bit slot for each request that it overtakes. The virtio specification gives that ring to the driver alone.
- **Limits:** A pause between the close and QEMU's reconnection, one second later, still starts the rings. No message tells the agent that such a VM
  is paused: `vhost_user_blk_connect` of QEMU 7.2 starts the device without a look at the run state. Nor do the rings: a running guest that waits for
  its requests changes nothing in them.
- **Second fix:** With the transfer of [VM-33](VM-33-connection-transfer.md), a restart closes no connection, and `save_after_agent_outage_is_unloadable.py --variant reconnection` holds.
- **Open:** The holder still closes if QEMU starts the device, changes its memory or begins a migration while no agent listens. `--variant resumption` shows that, and is expected to fail.
  A holder that answers those messages was not built. An agent of 88abd4d has no holder.
- **Failed attempt:** The first version left the slots changed. That hung a driver that fills the ring once and only raises its index.
  The used ring's unpublished elements now keep the driver's values, also across a crash or a migration.
