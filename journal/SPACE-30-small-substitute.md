# SPACE-30: A small substitute stayed full beside a server with room

- **Found by:** an independent test of [SPACE-25](SPACE-24-and-25-full-substitutes.md), as a lead (model-labelled).
- **Symptom:** A pool at 61% of its data limit lost a large server. The small one of its failure domain stayed at 99% beside one at 22%, and 61 of 64 new writes got `ENOSPC`.
  In the simulator, a deleted disk was purged 10 minutes later. That also happened without failure domains, at 96% beside 75%.
- **Cause:** A substitute passed copies on only until it needed 99% of its capacity, but purges start at 90%.
- **Fix:** It continues down to 85%, with receivers that stay under 82%. These moves put both copies into one failure domain only if that domain already has both of some group.
- **Test:** `SmallSubstitute.*`, `small_substitute_refuses_new_data.py`.
- **Cost:** More groups have a chain of substitutes until their rebuild ends, and more can share such a domain.
- **Limit:** A substitute that needs 90 to 99% and is the only choice outside the other copies' domain keeps them. The live disks' redundancy then takes precedence over the deleted disks, as documented.

## Still open

An independent review (model-labelled) wrote new data in that state. A pool with 18 MiB at the loss took 1 MiB more, and then refused five writes in 50 s with 17 MiB free (S2).
With 23 MiB at the loss, it takes the 24th. Only unfinished copies are passed on, so the substitute stays full.
`SmallSubstitute.TakesAsMuchDataAfterTheRebuildAsBeforeIt` is an expected failure. On processes, `small_substitute_refuses_new_data.py --late` got `ENOSPC` for 51 of 96 writes.

**Tried, and not kept:** A new field of the map marked a complete substitute as leaving, and the same rules then moved complete copies. The script held three times,
but the test still had three failed writes of six, from 21 MiB on, with the substitute at 85%. Probably its home groups had reached its data limit: they cannot move
while the other server of its failure domain is down. For those 2 MiB, about 60 of 240 groups had given up their second failure domain.
