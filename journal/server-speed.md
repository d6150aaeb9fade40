# Data bytes leave the server's logic thread

## Problem

A storage machine of the target serves 75,000 units/s to 400 hosts. `benchmarks/one_server.py` measures that: 400 synthetic hosts with 800 TLS connections
load one real server, and compare every read with the latest write. At f2b0da5 the logic thread was saturated while half of the server's cores were idle.
It spent 13 us on an 8 KiB read: 23% on the device read and two checksum passes, 12% in the allocator, 19% in the store, and 10% on the hand-over to the I/O threads.

## Design

- **Storage threads.** The store passes each read with the expected checksums of its blocks (`Storage::read_and_verify`), and each commit as a list of buffers (`write_parts`).
  While the loop is 80% busy, one thread reads and verifies, and one writes. Each has its own ring. The simulator uses the default implementations of the two calls.
- **One checksum pass.** A frame's decoder records the CRC of each 8 KiB in the buffer, and the store's entries take it from there. A read reply's CRC is combined from those of its blocks.
  A corruption in the server's memory between the socket and the device used to get a valid checksum, and is now detected.
- **One buffer per read,** into which all its runs are read, and a pool of at most 8 MiB for such buffers.
- **No offload while the loop is preempted.** On a machine that is short of cores, preemption looked like load, and the threads then added wake-ups.
