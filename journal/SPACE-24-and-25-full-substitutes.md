# SPACE-24 and SPACE-25: A lost server's copies overfilled their substitutes

- **Found by:** an independent test of the clients' records (model-labelled). The fix of [SPACE-19](SPACE-19-estimated-limit.md) made SPACE-24 more likely.
- **Symptom:** Status said that a rebuild would fit. After one loss, some servers reached 109% while others had room, groups stayed degraded, and overwrites waited.
  That took unequal servers near the data limit (SPACE-24), or a small server in the lost one's failure domain (SPACE-25).
- **Cause:** An eviction chooses substitutes without knowing their free space, and the balancer moved only home groups.
- **Fix:** A server that needs over 99% of its capacity, and can move no home group, passes the substitute copies that it has not finished to servers that stay under 98%.
  It uses the other copy's failure domain if no other has room, but never gives up the second machine.
- **Test:** `SlowSubstituteWithoutRoom.MovesItsCopiesToOtherServers`, `full_substitute_stalls_overwrites.py`. Only the script covers failure domains.
- **Cost:** Such a group has a chain of substitutes until its rebuild ends, and a merge needs all of them. It can have both copies in one domain, which status reports.
  Nothing moves while a server's release cannot merge such a chain.
