# VM-1: a fenced domain got a disk again

Found by an independent test of guests (model-labelled).

- **Symptom and cause:** A fenced domain overwrote its successor's data in three ways. The hook took a restore for a boot. A deletion erased the list
  of fenced hosts, so the domain migrated to a new disk of that name. The manager took any client as proof that a host had no fenced domain.
- **Fix:** `release` keeps a durable record of each export that it did not end itself, and `restore` is refused unless that export still serves. A
  disk that a hook has attached cannot be deleted while it has fenced hosts. Only a hook's own request, or a detachment, clears a fenced host.
- **Test:** `test_saved_domain_is_restored_unless_it_was_fenced`, `test_fenced_guest_reaches_no_later_attachment`,
  `test_domain_migrates_from_a_host_that_was_fenced`.
- **Cost:** A start asks the manager once even if the disk is attached. A domain that started without a manager on a formerly fenced host must restart
  before it migrates.
- **Limits:** The deletion is refused only after a domain of the disk has started or migrated under this version. [VM-27](VM-27-fenced-image-on-another-host.md) covers a restore on another host.
