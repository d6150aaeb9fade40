# REPAIR-13: an unreadable write in doubt was never repaired

Found by an independent test of the core (model-labelled).

- **Symptom:** After transient read errors on both servers, reads alternated between two values.
- **Cause:** The in-doubt repair assumed that an unreadable sector stays unreadable, and skipped it.
- **Fix:** It defers such sectors. They are retried every second, and a client's read first rewrites them. Because deferring is safe, the repair no
  longer waits for a down server: that wait had held up every other in-doubt range of the group, and writes of the lost sector too.
- **Test:** `UnreadableWriteInDoubt`
- **Cost:** One read at a time in the background while a sector is deferred. The first read of such a sector takes two more round trips.
