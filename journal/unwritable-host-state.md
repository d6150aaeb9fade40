# An unusable host state file

## Problem

Any failed save ended the agent, and so stopped all its disks. A reserved disk saves its activity every 2 s, so a full
file system did that within seconds, and again at every restart.

## What depends on a save

The agent keeps running. A later process may then find any state since the last successful save, because a failed save
can also have replaced the file. Each use of the file needed its own answer:

| Saved before | A restart from an older file would | Without the save |
| --- | --- | --- |
| a session opens | reuse the counter, and be refused after it has started | Counters are at least the Unix time. The session waits, usually under 1 s, until the clock has reached its counter. |
| the manager hears of a release | reopen the session while the next owner, who skipped the wait for leases, has fenced only some groups | The status omits the release, so the next owner fences as after a failed host. |
| the manager hears of a revision | enforce a share that another disk now has | The status names the last saved revision. |
| a reply that puts the disk over 150 ms ahead of its limit | start with too early a budget (P4) | see below |

## The limiter's lead

| Option | Drawback |
| --- | --- |
| hold the reply until a save succeeds | one large request stalls a limited disk for as long as the fault lasts |
| let the request wait for its cost first | My first guess, and wrong: the window that starts with the reply still has the reply plus the next process's 5 s. |
| assume the worst lead if the file is unwritable at the start | The operator frees space and then restarts. |
| assume the worst lead at every start | every restart stalls a disk with a low limit for up to 5 s |
| a marker file in the socket directory | fails when both are on one read-only file system |
| preallocate the state file | helps only for a full file system, and not on a copy-on-write one |
| **raise the session counter on the servers** | a pause for one round of opens, once per period of large requests |

Only the last was built. The servers store the fence durably, and the agent already assumed the worst lead when they
knew a session that it had forgotten. That test now compares counters. Without the raise, `NextProcessChargesALargeRequestThatTheFileDoesNotRecord` fails for a save
that fails and for one that hangs.

A save that hangs counts as failed after 1.5 s. With 2 s a 3 MiB write at a limit of 100 missed its 3 s deadline in that
test; by the code, a reply that waits for a whole read lease empties the limiter's budget.

The fault mix has saves that fail, take effect although they fail, or hang, and unreadable files. Together with
metadata restores it found one more dependency in 10 of 8,000 seeds: an outdated file lacks a live disk, and the restore
took that as proof of a detach.

A seed with a full pool showed an older fault. After two restarts within one second and a lost file, the new process
repeated a counter. A server that had been down refused it later, and the disk stayed fenced. A process that
may have forgotten a session now starts 2 above the clock's counter, in the next second. A complete rule would also delay
the third restart within a second and every attachment in a process's first second. It failed 15 simulator tests, and was
dropped. Three sessions within one second, followed at once by a lost file and a server that is down, need a
new attach epoch ([AGENT-3](AGENT-3-forgotten-counter.md)).

## Every role

One disk under verified I/O on a local cluster, with the directory on a small tmpfs. No run had an error or a mismatch.

| Full or read-only | Result |
| --- | --- |
| host state, full | keeps running, attaches another disk, and status names the error |
| host state, read-only, with a restart | the same. The lock file was opened for writing, which is not needed. |
| all logs, full | no effect |
| manager, coordinator | no effect; they write no file |
| a server's sparse file | The server exits at its next new block, and at every start until there is room. Its groups fail over. |
| a server's allocated file | no effect |
| etcd | The member exits, and starts again once there is room. Status does not show one member down. |

Servers fill evenly, so sparse files on similar machines run out together, and the store has no way to reuse only the
blocks that exist. A server therefore allocates its file. Refusing to start without room would break pools that
run today, and a failed `fallocate` can leave the file system full, so it checks first and otherwise stays sparse.

A log on a pipe that nobody reads blocked the event loop, and `RLIMIT_FSIZE` ended the process with `SIGXFSZ`. A thread
now writes the log, and the signal is ignored.
