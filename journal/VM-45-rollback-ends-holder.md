# VM-45: a rollback under systemd ended the socket holder

Found by an independent test of the clients (model-labelled).

- **Symptom:** A paused vhost-user VM got no completion in 40 s after its agent had gone back to 88abd4d.
- **Cause:** The earlier package's `postinst` loads its unit, which lacks `KillMode=process`, before the restart. systemd then also ends `flowdisk-holder`.
- **Fix:** dpkg runs the installed package's `prerm upgrade VERSION` in a downgrade too. For a version before 0.2.1, it writes a drop-in with that setting
  to `/run/systemd/system`. A reboot removes both the drop-in and the holder.
- **Rejected:** A holder that ignores `SIGTERM` would delay the restart until systemd's `SIGKILL`.
- **Test:** `test_only_a_rollback_overrides_the_next_kill_mode` runs the packaged script and reads the effective setting from `systemd-analyze`.
  `guests/rollback_ends_socket_holder.py` now sends the signals that follow from that script: it failed with the earlier one, and held 3 of 3 times.
  No test installs the package or runs the unit under systemd.
- **Cost:** None. Each later restart of 88abd4d still has VM-7.
