# Review of the recorder's check of freed space

A model-labelled review of the commit "Correct the recorder's check of freed space", by a model that did not write it.

## The change

After every disk is purged, `check_history.py` compared each server's `used_bytes` with the exact size of the map and of one revocation per disk.
It failed on runs with a migration. The commit allowed any excess of up to one more entry per revoked disk.

## Verdict: right about the cause, but weaker than necessary

The old check was wrong. `RevocationTable` stores a disk's migration epoch as a second entry, which is meant to stay.
But the new one passed a leaked fence for every disk that never migrated, even in a run without any migration. A leaked fence has the size of
such an entry, 96 bytes, and is the smallest leak that the check exists for. It also let each server have another excess.

## Replacement

Servers learn a migration epoch only from the revocations in etcd, and a disk's last revocation carries it. The recorder already reads those, so it
now counts the disks whose revocation has a migration epoch, and the expected size is exact again. A missing entry fails too.

One range remains. The purge of an orphan, and a purge that a restore repeats, write a revocation without any epoch. A server that saw that disk migrate
has the second entry, and one with a newer store does not. Each such revocation allows one entry.

| Recorded run of 0.2.1, 30 s | Revoked disks | Migrated | Orphans | Sizes that the commit allowed | Now | Result |
| --- | --- | --- | --- | --- | --- | --- |
| `--profile hosts --seed 1` | 10 | 3 | 0 | 11 | 1 | exact on 4 servers |
| `--profile restore --seed 2` | 8 | 8 | 0 | 9 | 1 | exact on 3 |
| `--profile restore --seed 3 --actions migrate,recreate,force` | 17 | 7 | 0 | 18 | 1 | exact on 4 |

No run had an orphan, so that range rests on reading `CatalogChange::delete_orphan`. `verify_checker.py` has ten cases for the check instead of two.

## Upgraded pools (c6bdc1a5)

A second model-labelled review, again by a model that did not write the change. **Verdict: as strict, apart from one allowance that 0.2.1 makes necessary.**

| Bound on a server's second entries | Before | After |
| --- | --- | --- |
| new pool, or a store wiped after the finalization | exactly 0 | the same |
| lowest | the migrated disks in etcd before the finalization, or at the end without one | the same |
| highest | those in etcd when the last store had format 2 | those in any sample until then, which includes that one |

The highest grows only by a disk whose epoch has left etcd. `disk recover` of 0.2.1 does that: it builds a new record without `migration_epoch`, which commit ef160f6e added.
The servers rightly keep the entry, so the old bound was wrong. A disk that never migrated still allows nothing, so a leaked fence fails as before.
A sample that fails during an outage of etcd only postpones the last one, and a missed epoch makes the check fail, not pass.

The choice of the two bounds moved into `space_measurement.py`, which `verify_checker.py` does not run. Its 15 cases still have both sides of each bound, and all of its 79 pass.
