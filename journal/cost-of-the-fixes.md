# What the fixes of 0.2.1 cost together

## Speed

Commits 88abd4d and 987a33a ran in turn, three times each, on an otherwise idle machine with 32 AMD EPYC cores. The command was
`benchmarks/compare.py a=flowdisk --seconds 3 --runs 1 --jobs JOB...`, with `--dir /dev/shm` for tmpfs. Values are IOPS: the median, and the range.

| Job | Stores | 88abd4d | 987a33a | Change |
| --- | --- | --- | --- | --- |
| `read` | tmpfs | 143,331 (134,292-152,344) | 142,516 (130,160-145,597) | the ranges overlap |
| `write` | tmpfs | 86,680 (84,057-89,323) | 84,810 (80,222-87,033) | the ranges overlap |
| `read-1m` | tmpfs | 2,368 (2,360-2,538) | 2,277 (2,225-2,347) | -4% |
| `write-1m` | tmpfs | 1,243 (1,230-1,301) | 1,227 (1,150-1,263) | the ranges overlap |
| `write-zipf` | tmpfs | 89,646 (87,880-92,576) | 49,808 (41,629-50,499) | -44% |
| `read-depth1` | tmpfs | 3,748 (3,495-3,974) | 3,831 (3,142-3,963) | the ranges overlap |
| `write-depth1` | tmpfs | 2,610 (2,465-2,883) | 2,551 (2,393-2,781) | the ranges overlap |
| `write` | ext4 | 81,386 (78,869-83,561) | 69,292 (57,614-75,354) | -15% |
| `write-depth1` | ext4 | 1,415 (1,399-1,549) | 843 (805-1,035) | -40% |

No run isolated a single fix. The probable causes are the order of overlapping writes ([VM-3](VM-3-resent-write.md)) for Zipf, and the sync mark
([REPAIR-5](REPAIR-5-damaged-last-commit.md)) for ext4.

The same comparison with c0b6c81 was noisier: its runs waited 2 to 15 s for the hypervisor, and those of 88abd4d under 2 s.

| Job | Stores | 88abd4d | c0b6c81 | Change |
| --- | --- | --- | --- | --- |
| `read` | tmpfs | 140,382 (136,117-143,204) | 106,074 (96,842-129,579) | -24%; -8% in the run with the least wait |
| `write` | tmpfs | 84,069 (80,550-84,611) | 73,555 (69,410-76,855) | -13% |
| `read-1m` | tmpfs | 2,345 (2,327-2,465) | 2,374 (2,336-2,504) | the ranges overlap |
| `write-1m` | tmpfs | 1,239 (1,230-1,245) | 1,258 (1,245-1,264) | the ranges touch |
| `write-zipf` | tmpfs | 84,328 (82,300-87,328) | 46,385 (44,124-49,641) | -45% |
| `write` | ext4 | 32,942 (23,460-78,078) | 65,104 (58,990-69,087) | the ranges overlap |
| `write-depth1` | ext4 | 1,237 (722-1,325) | 807 (692-858) | the ranges overlap |

Five further pairs on tmpfs waited at most 0.13 s. c0b6c81 then read 139,699 (132,716-145,388) against 138,597 (126,682-151,812), and wrote
81,596 (80,269-85,768) against 84,872 (84,322-90,412).

## Availability

Each bug's file has its own cost. These are the main waits that 88abd4d did not have:

| Wait | Fix |
| --- | --- |
| The reads of a pool's only running server need an etcd quorum. | [FAIL-6](FAIL-6-last-running-server.md) |
| The eviction of half of the pool takes 6 s longer without a host, or up to 50 s if the hosts fell silent too. | [FAIL-2](FAIL-2-isolated-side-evicts.md) |
| The VM of a fenced host waits, and gets no `EIO`. | [MOVE-6](MOVE-6-fenced-source.md) |
| After an agent's rollback to 88abd4d, a migrating guest waits for QEMU's pass over its memory. | [VM-34](VM-34-lost-dirty-log.md) |
| The first read after 750 ms of a server's silence takes one more round trip. | [STALE-7](STALE-7-hidden-pause.md) |
| After a restore, a migration's standby host waits for the servers' reports, and more commands need `--force` while a host is disconnected. | [RESTORE-38](RESTORE-38-detached-standby-host.md) |
| A server that lacks the echoes of most hosts reports its successor up to 2 s later. | [FAIL-22](FAIL-22-failed-hosts-and-large-echoes.md) |
