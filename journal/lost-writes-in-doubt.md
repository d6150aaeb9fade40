# A corrupt write that was never acknowledged

A write reaches only A, its host crashes, and a bit of it flips. B holds the acknowledged version. At 6332a21 the
synchronization took the newer version, which was A's lost marker, and B's data was gone (`safety/8`). The simulator had
seen this 5 times in 100,000 seeds and excused it: any `EIO` on any disk within 8 KiB of a flipped bit passed if some
unacknowledged write was near some flipped bit.

## Options

| Option | Verdict |
| --- | --- |
| Never replace data with an in-doubt marker | Wrong. "In doubt" also covers acknowledged writes without a watermark. A returning member would serve stale data. |
| The same, for full copies only | Right, since a full copy lacks only unacknowledged writes. It fixes the script, and not the case in which B was evicted first. |
| Ask witnesses | Chosen for backfilling members: another full copy, or the former member and the substitutes. Their newest version is at least the acknowledged one. |

A witness must answer from the asker's map epoch, or it could still acknowledge the write afterwards. The substitute is
not promoted while a witness is silent, because the promotion makes the map forget the former member. The cost is one
group that stays degraded until that server returns or is abandoned. Requiring the witnesses to be *up* stalled reads
for the rejoin delay, so an evicted server with its recorded store now answers too.

## The witness's version may itself be in doubt

If it is from an earlier session, a later owner may have read other contents while the witness was away. The first
version then took the marker. 3 of 20,000 seeds lost an acknowledged write that way, all alike: the next owner's in-doubt
repair had rewritten the data on A only, and that rewrite was the corrupt write.

The marker now keeps the block's checksum, and a witness whose data matches it wins. I first built this into the repair
queue, as "accept any version with the right checksum", and removed it before it ran. A block that ends with its own
CRC32C, as file system metadata does, has the same CRC32C in every version. Any stale copy would have passed. The checksum
now only breaks this one tie, where a false match can at worst reveal an unacknowledged write late.

## What is still lost

`retained-versions.md` has since closed both cases, and removed the comparison of checksums.

- One copy is overwritten by an unacknowledged write, and the *other* copy is damaged. The write cannot stand in: a client
  may have read the old contents since. An unacknowledged in-doubt repair counts as such a write (1 of 20,000 seeds).
- While such a sector is in doubt and any server is down, the next owner's repair waits, and so does that group of that
  disk. Opening the group around the sector needs client reads to settle it, which was not built.

## The simulator

Each excuse now names a disk, a sector and a period (`fault_excuses.cc`), and exits are allowed per fault. Damage was
also only injected into a healthy, serving pool, which hid this fault; it now spares only the log's last commit. With
the rule removed, 15 of 2,000 seeds fail with `EIO`.
