# ADMIN-33: the upgrade breaks `virsh` commands without a step in the changelog

Found by an independent test of mixed releases (model-labelled).

| Symptom | Cause | Change |
| --- | --- | --- |
| A migration from an agent of 88abd4d with a backup took 34 s. | The hook read the absent `connection_count` as 0, and retried its detachment for 30 s. | The field is optional. The migration took 4, 4 and 6 s. |
| A new domain is refused if its image was imported on another host. | The disk has no recorded UUID. | Only a step in the changelog. |
| In a rollback, every migration is refused until the managers follow. | A hook of 88abd4d sends no UUID. | Only a step in the changelog and in the rollback procedure. |

Both refusals stay, because these requests equal those with which a hook key [took any disk](ADMIN-4-hook-key.md).

- **Test:** `guests/upgrade_breaks_domain_commands.py`. Its variant `reader` is unchanged. The other two now take the documented step, and fail without it.
