# The default group count follows the servers

**Problem (GROW-4, GROW-5).** 480 groups give each of 192 servers five copies. Five servers then share the rebuild of a drive, and each must take a fifth of a drive more.

**Change.** A new pool gets 16 groups per server, at least 480 and at most 4,096. Pools of up to 30 servers are unchanged, and 192 servers get 3,072 groups.
Each of those then has at least 30 partners (`ClusterConfig.DefaultGroupCountSpreadsTheRebuildOfADrive`). The factor is from commit b3f019b, which found that 8 leaves
the servers 5.5% above their mean after the loss of a machine, against the 5% that the data limit allows.

The cluster file resolves the count, and not the pool's creation, so that no pool version is needed. An existing pool ignores the value. `config generate` therefore compares only counts that the file states.

**Pools with few groups (GROW-4).** The room for a rebuild treated data as divisible. With five groups per server, a substitute needs six, so the limit must be under 5/6, and was 89%.
It is now at most 98% of the groups that the fullest server has, over those that it has after the loss. Multiplying the existing 95% by that ratio was rejected: the 5% already cover the 2.5% of a default pool of 192 servers,
which would have lost that capacity twice. The case of 16 machines then rebuilt, with its substitutes at 94%. The ratio counts servers, so it is an estimate where their sizes differ. The group sets of b3f019b, with which a grown pool can add groups, are not ported.

`drives` is ported unchanged from that commit. It describes a machine's servers in one section.

**Not done.** A pool cannot add groups yet; b3f019b has group sets for that. Status still promises a rebuild in a pool with few groups per server whose groups do not fit any substitute, so
GROW-4 remains for pools that state a small count or have grown.
