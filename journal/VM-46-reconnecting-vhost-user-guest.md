# VM-46: a domain that started during an agent's restart got the disk of a running vhost-user VM

Found by an independent test of the clients (model-labelled).

- **Symptom:** In 3 of 3 runs the domain started, and the first guest then read its data (C14, B2).
- **Cause:** `has_guest` counted only open vhost-user connections. The hook polls for the agent every 100 ms, and QEMU reconnects after 1 s.
- **Fix:** That of [VM-42](VM-42-unrecorded-guest.md) records the guest's process. A timeout would not cover a stopped QEMU, and would refuse a domain's own restart.
- **Test:** `test_vhost_user_guest_keeps_its_disk` and `guests/domain_starts_before_guest_reconnects.py`.
- **Cost:** A QEMU that unplugs the disk while the agent is down keeps it until it exits.
