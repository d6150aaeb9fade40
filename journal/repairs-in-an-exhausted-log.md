# A store with damage in every segment refused its repairs

## Problem

An unreadable block keeps its segment until it is repaired, so a repair may take one reserved segment. A change of the runs' parity by a few pages made `ExhaustedLogTest`
fail at two of its three fill levels in format 2. The test had passed by luck. A sweep of the fill level from 20% to 89% then found three states in which
the store lacked two segments, had no maintenance to do, and refused every repair. 0.2.1 passes the same 70 levels, although it has the same rule for the second state.

| State | Why nothing ran | Fix |
| --- | --- | --- |
| Format 2: writes during the last checkpoint are in the memtables, whose flush has a reserved segment. | The log since the checkpoint's end was empty. | While repairs are refused, any unflushed change starts a checkpoint. |
| Format 1, at 84%: the last checkpoint crossed into a second segment, and the first holds only garbage. | The pinned garbage had to exceed the checkpoint's segments, and was equal to them. | While repairs are refused, a checkpoint of at most half a segment runs again. One of two in a row stays within a segment, so this ends. |
| Format 2, at 88%: the reserve for a merge of all runs takes a segment. | No step could shrink the runs. | A repair may use the room of merges that have not started. Those wait for room anyway. |

Both formats now pass all 70 levels. The test keeps 84% and 88% beside its former three. That is a sweep of one seed on 16 MiB, and no proof that no such state remains.
