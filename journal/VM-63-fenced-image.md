# VM-63: a fenced VM's saved image ran on its successor's data

Admitted as the limits of [VM-27](VM-27-fenced-image-on-another-host.md), and shown with libvirt on 0.3.0 (model-labelled): `admitted/fenced_image_runs_on_successor_data.py`.

- **Cause:** An image does not name its attachment. The host that had saved the successor accepted any image, and a start on the fenced host ended the fence. By reading, two more paths did:
  the failed start of another domain on the fenced host, and a restore without a manager on the export that had stayed since the save.
- **Fix:** The catalog keeps `fenced_image_hosts`, which only an admin's `disk detach --host` clears. While either list has a host, every restore is refused.
  A restore without a manager needs a check that the hook has made at the domain's start, on that same export.
- **Found by the test of this fix** (`admitted/failed_start_forgets_fenced_image.py`): a save without a manager recorded nothing, and the failed start of a domain with another UUID then cleared the fence. A failed start now keeps it.
- **Rejected, not built:** Asking the hook at the start whether it has saved the fenced VM, which would spare a crashed host the admin's command. A manager of 0.3.0 refuses the parameter, and the save mark belongs to one domain UUID.
  Finding the image among libvirtd's open files: several restores can run at once.
- **Cost:** After a forced move, the successor's `managedsave` restores only once an admin has confirmed the old host. A start makes one more request for each disk. Two catalog fields, which 0.3.0 keeps but does not enforce.
- **Changed test:** `test_image_of_a_fenced_vm_is_refused_on_another_host` restored the successor's image beside a fenced host, which is this bug. It now does so after the admin's command, and expects four more refusals.

Tests: that one, `test_failed_start_keeps_a_host_that_has_saved_without_a_manager`, `test_fenced_image_is_refused_without_a_manager_on_the_host_that_saved` and `HookKey.OnlyAnAdminConfirmsThatAFencedVmHasNoImage`.
