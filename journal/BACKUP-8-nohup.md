# BACKUP-8: `nohup` did not protect a transfer

Found by a test on 0.3.0 (model-labelled): `field/64_hangup_aborts_transfer_under_nohup.py`.

- **Cause:** The handler of SIGHUP replaced the inherited `SIG_IGN`, and `qemu-nbd` installs its own. An inherited `SIG_IGN` of SIGCHLD also made `waitpid` fail.
- **Fix:** An ignored SIGHUP stays ignored, `qemu-nbd` gets a session of its own, and SIGCHLD is reset before a child starts. It has no cost.

Test: that script, in `tests/e2e/test_regressions.py`.
