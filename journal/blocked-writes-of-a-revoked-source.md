# The blocked writes of a migration's source lose no data

A review of the code (model-labelled) noted that `RequestPipeline::revoke_writes` skips the writes that wait for an overlapping request in a front end.
Such a write has reached no server, and `RequestPipeline::submit` checks the write access when its wait ends.

| When the wait ends | Result | Evidence |
| --- | --- | --- |
| The destination is attached. | `EPERM` | `BlockedSourceWrite.FailsWhileTheDestinationIsAttached` |
| The VM migrates back. | The write ends with the old export. | `BlockedSourceWrite.NeverRunsAfterAMigrationBack` |
| The migration was aborted. | It runs once, before its reply, like a write that was still in the ring or socket. The source may write again. | the code |

Nothing was changed. Failing the write in the last case would give an I/O error to a VM that continues after an abort.
