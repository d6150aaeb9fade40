# VM-51: the stops of a VM's disks added up

Found by an independent test of migrations (model-labelled).

- **Symptom:** With writes of 1 MiB to eight disks at a limit of 50, a migration had a downtime of 12 to 13 s (C10).
- **Cause:** QEMU stops one device at a time, and each had its own `kStopTimeout`.
- **Fix:** The devices of one process share the deadline of the first stop. It applies until a ring of that process starts, or for 2 s after it has passed.
- **Safety:** Only the time of the return of [VM-10](VM-10-slow-stop.md) changes, and a write could already be dispatched at that moment. Its repetition cannot overtake it:
  the same device takes no request until the backend is idle, another connection waits in the disk's request order, and another host waits for the drain or the fence.
- **Rejected, not built:** Returning only the requests that wait for the limit. The waits for slow servers would still add up.
- **Test:** `LifeCycle.DevicesOfOneProcessShareTheStopTimeout` and `guests/stops_of_several_disks_add_up.py`.
- **Cost:** After one slow disk, the others return all their incomplete requests, which are executed and charged again.
  VMs of one user outside the agent's PID namespace count as one process.
