# Merging a former member with its successor

B fails, A fails while it is copying to C, and B returns. B has every write from before it left and C every write
since, so together they hold all acknowledged data. The starting design guessed that merging them is safe except for
ranges that B holds in doubt from a superseded session, and asked for a check in the simulator.

## Verdict: unsafe as stated, safe with one more condition

The stated exception is needed. `RefuseUnsafeMergeOnFormerMember` leaves a write on B alone, lets a new owner read the
old value from A, and merges. Without the rule the write appears after that read.

It is not enough. The design assumed that C holds only writes from after it joined, which was true under its rule that
older records never win. The implementation dropped that rule (see `replication-protocol.md`), so C can hold an
unacknowledged write from an earlier membership that its backfill has not reached yet:

1. The members are A and C. A write reaches only C, and its host crashes.
2. C fails and B replaces it. A new owner reads the old value.
3. C returns as a third member. B fails, then A.
4. B returns and takes the newer version from C. The write appears after the read.

This came from reading the code, and `RefuseUnsafeMergeOnSuccessor` then reproduced it. 11,000 random seeds had not
found it. Since 5454a70 the merge is refused when the winning version, on either side, is in doubt and below the
higher of the two servers' fences. Equal versions need no refusal: one of the two was a member whenever a later
owner fenced the group, and listed the range.

## What a refusal costs

The whole group waits, not only the range. Marking the range as lost was considered. That turns a wait into `EIO`,
and A could not repair it later, since it holds another version. A refusal can also be needless: the later owner may
have opened its session after A failed, and so read nothing. Telling the two apart needs a map epoch in each stored
fence, which was not built.

The first sweeps showed the real price. In the 8 stuck runs that were examined (seeds 58, 89, 394, 676, 1109, 1139,
1223 and 1337, just before 2e622df), A had come back with an empty device after its partner had been evicted. The group
then waited forever, and with it every disk, although B and C were up. `server remove` refused, so the operator had no
way out. `server abandon` is that way out. It merges without the refusal, which keeps every acknowledged write and
gives up only the in-doubt clause of P2 for those ranges. It is not automatic, because an empty device is more often a
wrong mount than a lost disk.

The map used to forget the former member when its successor failed. It now keeps it until the group has two full
copies, so that `abandon --accept-data-loss` starts from the best remaining copy.
