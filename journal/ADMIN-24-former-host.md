# ADMIN-24: the hook key of a domain's former host takes its disks (fixed for running domains)

Found by a test of the fix of [ADMIN-4](ADMIN-4-hook-key.md) (model-labelled).

- **Symptom:** With the domain's UUID, a former host attached the disk of the running VM, as if for a migration (X4).
- **Cause:** Only the destination spoke to the manager, because libvirt calls no hook on the source. It has nothing that a former host lacks.
- **Fix:** At a domain's start or arrival, the hook forks `flowdisk-watch`, which reads libvirt's status file and calls `allow-migration` while that has the job `migration out`.
  The leader gives a hook a standby export only within 3 s of that call, and waits up to 10 s for it. Nothing is stored, because the source repeats the call.
- **Test:** `test_former_host_cannot_attach_the_disk_of_a_running_domain`; `former_host_takes_disk_of_its_domain.py`.
- **Changed test:** In `MigrationFault.HookStartsNoMigrationThatTheSourceHasNotSeen`, the source's hook now makes that call. The assertions are the same.
- **Cost:** One process of root per domain, which reads one file four times a second. A migration starts up to 250 ms later. If that process is killed, the next migration needs an admin's `disk attach --migrate`.
- **Rejected, not built:** A secret that a background process adds to the live XML. `virsh migrate --xml` drops it, and the catalog would have to store it.

## What stays open

`former_host_takes_disk_of_its_domain.py --stopped` is expected to fail. A domain has run on host-1, then on host-0, and has stopped. The operator's `virsh start` on host-1 must
attach its disk (C13). That command changes nothing outside host-1 before the hook's request, and the request is a function of host-1's files. So whoever has those files can send
the same request to a pool in the same state, and the manager accepts both or neither. A fix needs an admin's command for each start on another host, which C13 excludes.

Two more designs were considered for 0.3.0, and fail for the same reason. A secret that rotates at each start lives in the domain's XML on the last host, so a start elsewhere needs someone to copy it,
which is the admin's command again. A grant that expires refuses the operator's `virsh start` on the former host just as it refuses the intruder. The hole closes only where an orchestrator attaches the disks, with `libvirt_hook = false`.

The source's status does not name the destination, so a former host can also take the place of the destination at the start of a real migration. That migration then fails, and names the host.
The hook cannot wait until the source knows more: libvirt prepares the destination, which needs the disk, before it tells the source where to connect.
