# The archived tree

Commit b3f019b holds unfinished work on a second store format, snapshots and speed, as one commit: its own history was lost. It
failed three tests and has known stalls, so it is merged without its changes. Its `journal/` has the designs and measurements.

Only its [test schedule](test-duration.md) is ported. It also fixed an `EIO` after a write was torn on every server of a merge.
At 88abd4d, an independent test of the core (model-labelled) got no `EIO` from that trigger in 8 runs, but a silent loss: REPAIR-12.
