# ADMIN-64: One stalled write made a starting server take 24 GB

- **Found by:** the end-to-end tests, on a machine whose drive stalled under other work. The three servers of one new pool had 24 GB each when the kernel ran out of memory, and those of another 6 GB each.
- **Cause, from reading:** a device's window is twice its capacity times the latency of a lone job. Each sample moves it by at most a quarter, but the first one sets it outright.
  Reads of a new sparse file give a very high capacity. If the probe's first write then stalls, the probe fills the window with writes of 256 KiB: 500,000 units/s and 3 s give 24 GB.
  The servers of one machine meet the same stall, which explains their equal sizes. 0.2.1 has the same rule.
- **Fix:** the window is at most 64 MiB. `AStallInTheFirstSampleAdmitsAtMost64MiB` tests it.

`store/slow_first_write_exhausts_memory.py` delays the probe's first write on a FUSE device, whose slow reads keep the effect small. One run each: the server peaked at 665 MiB after a delay of 3 s,
685 MiB after 8 s and 77 MiB without one. Release 0.2.1 reached 499 MiB, and the fix 110 MiB.

| Option | Why not |
| --- | --- |
| Limit the first sample's step too | A device with a high latency would need a dozen drains, of which there is one in up to 5 s, to reach its window. |
| One buffer for all probe writes | The device would still get gigabytes to write before any request. |

The first guesses were a leak under libfaketime, and the allocator that was on trial at the time.
