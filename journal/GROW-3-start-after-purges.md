# GROW-3: a server's start read every revocation again

- **Symptom:** A start took 7, 32 and 218 s after 60,000, 180,000 and 600,000 purged disks.
- **Causes:** The server read all revocations from etcd, although its store had them. Each page ended at the end of the prefix, and etcd counts all keys of a range, so the time was quadratic.
- **Fix:** The store keeps the sequence number up to which it has every revocation, and a start reads from there. It follows those revocations in the log, so an old image has an old number.
  A blank store reads pages that span twice the numbers of the previous one.
- **Test:** `RevocationHistory.*`.

| Option | Result |
| --- | --- |
| Delete a purge's key once all servers have it | Not built. A new server would accept the old token of a purged disk, and a backup would lack the purge. |
| Page with `RangePager` | Rejected by reading. It passes an empty range for good, so it would skip a key that is committed there before its next page. Its other users read at one revision, or alone. |
| Keep the number in the store's label | The label is the map, and each change would rewrite up to 100 KB. |
| **Keep it as the saved revocation of disk 0** | 0.2.1 keeps and ignores it, so it needs no pool version. The entry has 48 bits, so the number is rounded down to 65,536 revisions, which a start reads again. Typed records can end that. |

A server ignores a number from before the last metadata restore, because the restored backup may have revocations that it has never read.
It then reads everything at each start, until the next revocation.

**What still grows:** each purge keeps one key in etcd and one fence in each store. A leader reads the keys after a restore.
