# Why 400 hosts on one machine missed their windows

## Problem

`scenarios/local-fleet.toml` met 52, 79 and 48% of its windows at 44147e0, and 97 of 224 runs of misses had no event. The machine looked saturated, at 210 us of CPU time per unit,
so the plan was to make requests cheaper and to let the surplus yield to a starved client.

## Method

Each row is one run on an otherwise idle virtual machine with 32 cores and `TMPDIR=/dev/shm`. A script sampled `/proc/PID/task/*/schedstat` by role, and listed the missed windows by disk and time.
Commits 6f95386 and 7c14da8 have it and the switches. "Stolen" is the time for which the machine's CPUs waited for the hypervisor; a run uses about 2,000 s. Runs of 47 s end just after the server's kill.

## Cause 1: the kernel divided the CPUs by session

The first table of run-queue times showed the generator's threads running for 1.7 cores and waiting for 5.9, while a fifth of the machine was idle. The launcher calls `setsid` for each node.
With `kernel.sched_autogroup_enabled`, which is the default of most distributions, each session is a scheduling group of equal weight. An idle agent therefore had the weight of a whole server, and so had all
16 threads of the generator together. The paced disks' backlog grew in the generator, where no agent can see it. That is why the backups kept their rate and the misses had no event.

| Sessions | Windows met, % | Utilization, % | Backups, units/s | Generator runs; waits, cores | Stolen, s |
| --- | --- | --- | --- | --- | --- |
| one for each node (before) | 17.1 | 92.4 | 16,000 | 1.7; 5.9 | 81 |
| the same, with the generator's group at nice -15 | 91.9; 93.8 (47 s) | 89.5; 86.1 | 1,000 | 3.1; 0.6 | 16; 12 |
| the same without backups | 98.4 | 89.4 | | 2.7; 0.6 | 6 |
| one for the hosts, one for the other nodes, one for the generator, with the changes below | 10.6; 88.6; 99.94 | 78.3; 90.5; 96.4 | 700 to 7,000 | 2.2 to 3.1; 0.9 | **317**; 62; 9 |
| **one for all** | 99.62 | 97.5 | 7,500 | 2.9; 2.7 | 9 |
| the same, with the nodes in `SCHED_BATCH` | 99.96 | 97.7 | 7,500 | 3.0; 2.2 | 4 |

Groups also balance worse: with three of them the agents waited for 25 cores' worth of time instead of 16, and more of the machine was idle. `flowdisk-load run` therefore keeps the nodes in its own session.
`cluster up` by itself still makes a session for each node, which protects a small cluster from the user's other programs. A deployment is unaffected: systemd's slices replace autogroups.

- **The surplus did yield where the pool could see the shortage.** In the second and fourth rows the backups fell to their floor, and the windows still missed. Reserved traffic alone takes about 24 cores.
- **`SCHED_BATCH` was not adopted.** Its gain came from the servers' I/O threads, which took 0.3 cores instead of 1.3 to 3.5: a loop that is preempted looks busy, and offloads its sockets.
  On a compute host, an agent that cannot preempt would wait for a guest's whole time slice.
- **A hypervisor that takes over 5% of the time still breaks this scenario,** which leaves 11% of the machine idle.

## Cause 2: bursts of handshakes

The remaining misses were on hosts that had lost nothing, in the second after 40 other hosts lost their paths or regained them. A handshake costs 1.4 ms at each end, and 1,280 of them start at once.

| Change, in one session | Slowest payment request after the loss; the return, ms | Payment disks that missed then | Windows met, % |
| --- | --- | --- | --- |
| none | 358; 536 | 2; 30 | 99.62 |
| attempts on a silent path are spread (47 s) | 315; 140 | 2; 0 | 99.98 |
| and the handshake threads run at nice 10 (47 s) | 222; 137 | 0; 0 | 100 |

**A restored network.** Each silent route kept one connection request pending at all times, so all of them completed together. The failback's jitter came only after the handshakes. Now, while another route answers, an attempt
lasts one ping timeout, and the next follows after 1.5 to 3 s. That replaces the jitter, so a path is still used again within about 4 s. Without a responsive route nothing is deferred.

**Handshake threads.** A process has up to five, so a burst had five times the weight of the event loop. They now share the weight of one thread, which is nice 7 for five.
A fixed nice 10 was rejected on paper: the single thread of a saturated coordinator with one core would get a tenth of it, and need 9 s for 640 handshakes.

## Results

Commit 22b82bf has the changes above, and I/O threads that a preempted loop does not use. It alternated with the same commit plus the new [read steering](read-steering.md) and the removal of two mechanisms.

| | Windows met, % | Utilization, % | Longest stall, s | Runs of misses with an event | Stolen, s |
| --- | --- | --- | --- | --- | --- |
| 22b82bf | **99.46**, 100, 100 | **93.6**, 97.5, 97.7 | 7.8, 7.4, 7.3 | all 124 | 6, 2, 3 |
| with the steering | **99.99**, 100, **99.99** | 97.4, 97.7, 97.7 | 7.1, 7.3, 7.3 | all 105 | 9, 9, 4 |

Most of those runs of misses are in the exemption after the server's kill. The first run was slow from its start, without stolen time: the closed loops reached 12,000 units/s before the storm, against 19,000.
Each 99.99 is two windows of one disk, at 99.5 and 99.9% of what they owed: one in the second after the paths' loss, and one at 69.6 s without a fault.

## Wrong guesses

- "The machine is out of CPU time." A fifth of it was idle in the run that met 17%. `/proc/stat` hid that, because it counts a wait in io_uring as iowait.
- "The agents cannot detect a starved client, so the detector needs another rule." With equal weights, each of the 131 runs of misses in three runs had an event.
- "Three sessions will do, and keep the nodes detached." See the fourth row; commit e335d99 has that launcher.
