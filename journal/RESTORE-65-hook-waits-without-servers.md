# RESTORE-65: stopping a VM takes 35 s after a restore without servers (open)

- **Found by:** an independent test of the fix of [RESTORE-62](RESTORE-62-early-detachment.md), with libvirt (model-labelled), in one run. Release 0.3.0 took 1 s.
- **Symptom:** All servers were stopped after a metadata restore. `virsh destroy` and `virsh save` each took 35 s, and left the disk attached. With one server down, both took under 1 s.
- **Cause:** That fix refuses a detachment without force until the servers have reported, and the hook repeats a refused detachment for 30 s.
- **Not fixed:** The refusal prevents a loss of data, so it stays. A shorter wait in the hook was not tried. There is no test.
