# SPACE-33: a checkpoint stalled all disks (partly fixed)

- **Found by:** an independent test of the store (model-labelled).
- **Symptom:** Beside 512 B overwrites of stores 87% full (2.5 GiB, 1,000 units/s), a light disk's read waited 17 s in 2 of 3 runs (B3).
- **Cause:** Writes need the free room for a whole checkpoint, also while one runs. A checkpoint larger than the 2% of spare segments therefore
  stopped them until compaction had replaced all that it took. The scheduler started no unreserved read meanwhile.
- **Fix:** Light and overdue reads keep their guaranteed rates while writes wait. A checkpoint that has taken a reserved segment is deferred
  until compaction has made one spare (`should_defer_checkpoint`).
- **No overflow:** The admission of writes is unchanged, so a whole checkpoint fits after each one. Compaction frees more than it writes.
- **No deadlock from a deferral:** It ends when compaction has no victim. It applies only while the stored bytes, plus the garbage that stays pinned
  after the checkpoint, are at most 90% of the payload. The segments outside the log then average below 90%, so one is a victim (92%).
  The margin covers the segment that the deferral gives to writes. The condition follows from the log and the index, so it also holds after a crash.
- **Rejected:** A credit for the written part of the checkpoint. It ends with the checkpoint, and writes would then wait for the same compaction.
- **Tests:** `ServesLightAndOverdueReadsWhileWritesWaitForLogSpace`, `SlowCheckpointStallTest`, `SlowCheckpointCrashTest`, `store/checkpoint_stalls_all_disks.py`.
- **Cost:** A deferred checkpoint lasts longer, which lengthens a replay. Overdue reads can take up to half of the device from compaction.
- **Measured:** In a simulated store of 250 MiB at 87%, a write's longest wait fell from 3,450 to 527 units of maintenance. A checkpoint has 1,565.
- **The script** held once with only the change for reads, but waited 15.9 s with `--writes`. With both changes, `--writes` waited 7.2 s in one run.
- **Still open:** Without a victim, or beyond the 90%, the checkpoint uses the reserve as before. Writes waited 1,754 units at 100% with two writes
  per commit (886 with 16), and 1,638 at 105%. `AtCapacity/SlowCheckpointStallTest` is an expected failure. It was not shown on processes.
  Pacing the writes by the checkpoint's progress was not tried.
- **Later:** Writes during a slow checkpoint could leave a store without a victim: [SPACE-37](SPACE-37-pinned-garbage.md).

## Writes starved a deferred checkpoint

- **Symptom:** `CompactionOfANearlyFullPool` missed 26 of 1,524 windows. 0.2.1 misses 2 with `--gtest_random_seed=1`, so 3ee057b only exposed it.
- **Cause:** Only a maintenance step ended the deferral. The held writes took each spare segment before the next step, so one checkpoint
  stayed deferred for over 400 steps. The log grew from 17 to 114 segments, and writes waited for compaction at each one.
- **Fix:** A write that finds a spare segment ends the deferral (`resume_deferred_checkpoint`).
- **Measured:** Seeds 0 to 2 miss no window. With seed 0, the longest stall fell from 2.34 to 0.27 s, and the reserved p99 from 306 to 8 ms.

## Format 2

Its checkpoint writes only the memtables, so it is never deferred. With the [index charged at the allocation](index-space-at-allocation.md), `AtCapacity/SlowCheckpointStallTest` holds in that format.
On processes, the script first held without `--writes`, and failed with it while other work exhausted the machine's memory.
A second run with `--writes`, to read the wait, had none. That failure did not return on a machine with free memory, at a load average of 50 to 90:

| Options | Stores | Runs | Longest wait of the light disk |
| --- | --- | --- | --- |
| `--writes` | 70% full, because the script still counted format 1's metadata | 3 | 0.1 s |
| `--writes --full` | 97% full, and every sector an extent | 1 | 0.1 s, while maintenance took 82% of the devices' load |

So the bug is now listed for format 1 only, and both cases must pass. `--full` is no case, because its set-up took 13 minutes.
