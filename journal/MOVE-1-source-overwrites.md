# MOVE-1: a migration's source overwrites the destination

Found by independent tests of histories, guests and field failures (model-labelled).

- **Symptom:** A stopped source QEMU that reconnected, or got `cont`, replaced acknowledged writes of the destination.
- **Cause:** Any request took the disk back, at any time.
- **Fix:** The destination holds its first write until the manager has recorded it as the writer. The source's writes then fail, until
  the destination is detached. They fail rather than wait, because waiting writes would run after that detachment. The record also reaches
  a source that missed the whole migration, which used to close its connections, so that QEMU resent its writes. A VM that returns to such a source gets a new export.
  A hook's migration also waits until the source has confirmed it, because a source that is cut off would let a second guest start
  (`MigrationFault.HookStartsNoMigrationThatTheSourceHasNotSeen`; a lead that was not tried with libvirt).
- **Test:** `MigrationFault.SourceCannotWriteAfterTheDestinationAcrossRestarts`, `SourceThatMissesTheWholeMigrationRepeatsNoWrite` and
  `MigrationBackToARevokedSourceGetsANewExport`. `Migration.TwoActiveClientsTakeTurnsAndStayLinearizable` asserted the bug. Its replacement has a reader and a writer, in both directions.
  In `ExportIdentity.SocketsOfAMigrationSurviveTransfersAndLostStateFiles`, the destination now moves the ownership with a read.
  Every fourth random seed now migrates its VMs. For those runs, the checker orders an in-doubt write before a later connection's writes only within one
  owner, because a source may reconnect and write while the destination's first write waits.
  In `record_history.py` the hosts still take turns, but the destination writes only after the final switch.
- **Cost:** One more etcd transaction if the destination reads before it writes. A destination or manager of 88abd4d does not enforce the rule.
