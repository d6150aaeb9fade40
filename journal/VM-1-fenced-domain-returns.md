# A fenced domain got a disk again

Found by an independent test of guests (model-labelled).

A fenced domain that was saved and started overwrote its successor's data: the hook took a restore for a boot. `release` now
keeps a durable record of each export that it did not end itself, and `restore` is refused unless that export still serves.
Test: `test_saved_domain_is_restored_unless_it_was_fenced`.

Still open: a fenced domain can migrate after its disk was deleted and created again, or while a tool is connected on its
host. An image of `virsh save` that is restored on another host is not checked.
