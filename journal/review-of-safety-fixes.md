# Review of the fixes for data loss and outages

A model-labelled check, independent of the changes. It covers 6332a21 to cd1f1e4, and the test changes and
space moves up to e09a29f. The machine was busy, so the times show the order of magnitude only.

## Losses that the fixes had introduced

Each has a test that failed before its fix.

| Loss | How it was found | Fix | Test |
| --- | --- | --- | --- |
| A server formatted the only intact copy of a sector. | A log page is unreadable for 60 s, and the partner has a flipped bit. With 2 servers and with 4, the sector returned `EIO` after the page had recovered. | No server formats a damaged store (b961262). | `DamagedLog.IsKeptAfterARebuildFromACorruptPartner` |
| An older connection's write replaced an acknowledged write-zeroes. | The allocation map learns of a write at its sequence, but the space gate holds writes before that. A restarted VM's write-zeroes skipped the "hole". It needs a nearly full store, or a server of 0.1.0 that limits the credit. | No hole is skipped while the gate holds the group (55c657b). | `RangeRequests.AZeroFollowsAnOlderConnectionsWriteThatWaitsForSpaceCredit` |
| `orphan delete` without `--force` dropped an attached disk. | An inventory counted from its arrival, but took effect behind the deletion in the writer's queue. It needs a slow etcd. | It counts once it is planned (6953042). | `RestoredPool.DeletesNoOrphanWhileItsHostsInventoryWaitsForEtcd` |

### Options for the damaged store

| Option | Verdict |
| --- | --- |
| Require two complete copies elsewhere. | Not enough. The case of 4 servers had them: a rebuild copies a lost marker and completes. |
| Also require that no member has a lost marker. | Not built. It needs a new report that old servers do not send, from a server that has no peer links yet. |
| Wait longer. | Not built. No duration proves an error permanent, and a format also ends any manual salvage. |
| Leave it to the operator. | Chosen. The pool rebuilds on substitutes as before. A pool of two servers takes no writes until the device is erased, as in 0.1.0. |

The same check had let an unreadable end of the log be truncated at once. That now always takes 10 s.

## Open: one damaged copy can still cost an intact one

An acknowledged write is in doubt on B, which leaves the group. A later session's repair or write reaches only A and is
damaged there. When B returns, it cannot show that no client has seen other contents, so it replaces its intact copy with
the marker. The checksum saves it only if B has the repair's whole block. In seed 1829 at cd1f1e4, two servers held an
intact acknowledged sector, and it ended as `EIO`. Only one copy was destroyed, so this is **inside P1**, and it is the rest
of `safety/8`. It takes a server failure, two host crashes and damage to one block. No wrong data is returned.

Two ideas were not built. Repair could write each in-doubt extent as its own block, so that the checksum matches more often;
that does not help a client's write. An in-doubt extent could record the version that it replaced, which decides every
case, and changes the store's format.

## The simulator's excuses

I printed the stores' extents for each excused sector, and read 8 of those histories.

| Excuse | Finding |
| --- | --- |
| damage and an unacknowledged write | Too wide. It used the client's record alone, so a write that reached no server, or only the damaged one, counted as the second fault. In one history it named a sector that was never lost. Six were true double faults. |
| damage and an unacknowledged repair | It covered two states. If the repair replaced the *other* copy, that is a double fault. If the repair is the damaged copy, it is the open loss above. |
| progress limit of a disk with such a sector | It is as narrow as the two above, whose test it shares. It covers the whole disk, because the waiting reads fill the client's queue. |
| progress limit in a full pool without the reserve | It covers reads too, which is wider than its cause. Unchanged. |
| `ENOSPC`, exits, old images | Narrower than in 0.1.0. |

An excuse now needs the stores to show the state (2981b98), and the open loss has its own counter. Seeds 1 to 15,000 pass,
with 154 reads excused as double faults and 21 for the open loss. The stores are sampled every 100 ms. At 1 s, seed 1829
failed because the state fell between two samples, so a longer sweep can still fail in that way.

In a double fault the other server has an intact, unacknowledged version, which the protocol discards. That is within the
assumptions of `protocol.md`, and weaker than P1 read alone.

## Reproduction scripts

All ran as copies with other cluster directories: those up to `safety/8` and the first two of `stress` on cd1f1e4, except
`safety/4`, and the others with the first five fixes of this review.

| Script | Change | Result |
| --- | --- | --- |
| `safety/1` to `5`, `7`, `8` | none | as expected |
| `safety/6` | none | The old member is refused, and status names it. The last step stops one of the two others, so it has no quorum. |
| `field/22` | `pool.rebuild_reserve=false`, or 250 MiB | Every stripe is correct in 4 of 4 runs. Unchanged, it ignores the `ENOSPC` of its own fill and counts the rest as zeros: the script's fault. |
| `field/27` | `orphan recover` or `orphan delete` before the last check | Both pass, and the recovered data is correct. Unchanged, it fails, since its check demands that the orphan vanish by itself: the script's fault. |
| `stress/agent_memory.sh` | finds the new socket names | 26, 497 and 30 MiB before, during and after |
| `stress/full_state_file_system.sh` | none; all five roles | No I/O error and no stall over 0.03 s. Host and manager continue. An etcd member and a server with a sparse file exit. |
| `stress/overwrite_after_server_loss.sh 3 70` | 720 MiB, or no reserve | No error in either. Without the reserve, status warns beforehand. Unchanged, its fill is refused at 727 MiB, so it "overwrites" holes: the script's fault. |
| `stress/agent_kill_during_trim.sh 2` | none | First reads take 0.4 s (`pause`) and 1.5 s (`storm`). In `pause` the trim had freed nothing yet, and the neighbour had one event (4,859 of 5,000). |
| `field/24`, `mkfs_limited_disk.sh`, `trim_limited_disk.sh` | none | import under 1 s; `mkfs.ext4` 2.6 s; the read does not wait |
| `stress/block_status_neighbor.sh 512 2G` | none | The map takes 13 s, and the neighbour gets 4,999 of 5,000. |

## Changed tests

No safety test became weaker. The space tests that fill a store turn the reserve off, which keeps their load, and new tests
cover the default. A corrupt host state file is now replaced instead of fatal, and its test still checks that nothing is
exported meanwhile. The limit checks now count trims. These changes of the rate control tests are looser:

| Test | Change |
| --- | --- |
| `SlowQosTooSlowMachine` | Recovery may take 150 s instead of 40 s, and the count of evictions is unchecked. |
| `AServerWithThrottledWritesStaysOutUntilTheyAreFastAgain` | Its replacement allows 200 s instead of 8 s for the return. |
| `UnmetReport.SlowForwarders`, `MissSurvivesAPowerLossOfItsHostWhileTheManagerIsDown` | The fault changed: only the coordinators' links are slow, and all servers pause instead of one. |
| `ALateLoopWithNewDueJobsLosesNoCapacity` | The warm-up takes 2 s instead of 100 ms. |

This review changed the two tests of a damaged log, which now erase the device and first check that it is unchanged. It removed
the test of the format's condition, and rewrote two tests of the excuses.

## Leftovers

- A cluster file, `server add` or `server update` is refused if failovers could take the map beyond 1 MiB (5a7491f). The
  estimate assumes three members per group, so a larger map is also neither committed nor adopted.
- `config generate` fails while a removed node's key is not revoked (4baa038).
