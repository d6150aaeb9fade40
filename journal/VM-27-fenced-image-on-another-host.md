# VM-27: the image of a fenced VM is restored on another host

A limit of the fix of [VM-1](VM-1-fenced-domain-returns.md), reproduced by a developer with libvirt 9.0 (model-labelled).

- **Symptom:** `virsh restore` of a fenced VM's image succeeded on another host, after a successor had used the disk.
- **Cause:** Only the fenced host had a record. Its `release` after the save also removed it from the disk's fenced hosts, as if the VM had ended.
- **Fix:** The hook's `stopped` reads libvirt's job from the domain's status file, and marks a save. A host with that mark stays fenced. `restore` asks the manager,
  which refuses while the disk has fenced hosts, except on the host that used the disk last and saved its own VM. So `managedsave` of the successor still works.
- **Test:** `test_image_of_a_fenced_vm_is_refused_on_another_host` and `test_restore_without_a_manager_needs_the_host_that_saved`.
- **Cost:** A restore needs a manager, unless the export of the save still exists. Each stop of a domain runs the hook once more.
- **Limits:** An image does not name its attachment. The host that saved the successor accepts any image of the domain, as it does an outdated one of its own.
  A start of the domain on the fenced host ends the fence. A manager of 88abd4d checks nothing.
