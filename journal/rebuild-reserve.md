# Overwrites in a full pool, and room for a rebuild

## Problem

Release 6332a21 refused every write to a group with a full member. Three servers at 70% reported `ok`, and after the loss of one the
substitutes filled and overwrites got `ENOSPC`.

## Who decides that a write is an overwrite

| Option | Verdict |
| --- | --- |
| The server refuses a write to unallocated sectors. | Not built. The write has a sequence by then. Members can disagree, a backfilling one cannot know, and a delayed duplicate could apply after the refusal. |
| The host asks before each write. | Not built alone: a third device unit and a round trip for each write. |
| The host asks through its allocation cache. | Built (d35a040). One query covers 128 extents. |

An old host refuses overwrites when it sees `is_full`, so the lower limit is reported only to hosts that set a flag. Otherwise upgrading
the servers of a pool at 70% would stop every VM.

## The limit

Each server computes the share from the capacities in the heartbeats and compares it with its own usage, so no report is on the path.
Only home groups count. Counting all data would refuse new data after any failover of three servers above 42%.

## What failed on the way

| Symptom | Cause | Change |
| --- | --- | --- |
| A pool of 6 servers refused new data with every server under its limit a second later. | The balancer compared its own fresh usage with reports 750 ms old, and moved groups for nothing during a fast fill. | It adds its own recent growth to the peers' figures. |
| Status denied the room for a rebuild in a pool at its limit. | Used bytes include the leftover copies of moves. | It uses the bytes that the groups need. |
| A replaced small device never got its groups back. | The test used the largest server's data, against the lower limit. | It uses the mean. |
| Writes in flight overran a 32 MiB store without the reserve. | The new rate control no longer obeys the server's credit. | The session obeys it for writes, and the server derives it from its free space alone. |
| With a full pool forced in every seed, 3 of 700 hung. | Overwrites now reach a full server with a partial copy, where they are new data. The release had failed them. | No receiver is chosen that would exceed its capacity, and a full one gives the group back: 6 of 3,000 seeds. |
| Some of those 6 | New data took the space that a drain still needed. | Data that is yet to be copied counts as used. |

After these, 4 of 10,000 such seeds still waited. In each the data could not fit: the seed had drained servers that were down, which is
not checked for space, or had no reserve and a server down. The seeds now drain a full pool only while every server is up and without
`allow_overcommit`, and without a reserve they count the wait from the last rejoin.

A further 10,000 seeds showed a group that moved back and forth twice a second: its receiver needed little, but still held the groups that
it was leaving. Heartbeats now carry the used bytes too (cd1f1e4). Then 4 of 7,000 forced seeds failed. I guessed that two of them waited
for a server that was down, and made the seeds wait for it (308afe2). That fixed neither, and I removed it. In three of the four, a home
server had shed its groups for slowness and their substitute was full. A full substitute now ends the shedding of its groups. Those three
pass, and so do 3,000 new forced seeds.

## Left open

- The fourth seed has 2 groups, so one group is most of a store and no substitute can hold it. Requests waited 10.7 s for a home
  server. Substitutes are chosen by group count, not by free space.
- A trim waits for its group's in-doubt repair, and so cannot free the space in that group. A large trim frees its other groups
  meanwhile; see `simulator-findings.md`.
- Where no room exists, an overwrite waits. Two copies cannot be written, and there is no one-copy mode.
- Overwrites of 512 B add up to 31% of metadata. The store covers 11%. Counting the worst case would cost a quarter of the capacity.
- A drain is admitted up to the full capacity of the remaining servers. Status then reports that a rebuild would not fit.
