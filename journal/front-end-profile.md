# What the front ends cost

The plan was to remove copies, allocations and system calls from the front ends, above all for 1 MiB requests. The profile showed little to gain there, so nothing was changed.

`perf record -g` of one agent with TLS, for 2.5 s of the jobs of `benchmarks/front_end_cpu.py`, at 5ef4f5e8 on a busy machine. One run each; the cells are shares of the agent's samples.

| Job | Front end | Its own code, with its copy | Unix socket | TCP to the servers |
| --- | --- | --- | --- | --- |
| 8 KiB, 30% writes, depth 64 | NBD | 7% | 11% | 18% |
| | vhost-user | 12% | | 26% |
| 1 MiB read | NBD | 9% | 14% | 30% |
| | vhost-user | 14% | | 25% |
| 1 MiB write | NBD | 4% | 5% | 31% |
| | vhost-user | 8% | | 31% |

"Own code" is the front end's receive and reply paths without `RequestPipeline`. For 1 MiB it is almost only one copy. The rest of each row is the encryption, the replication and the loop, which this profile did not separate.

| Remaining step | At most | Why it was not taken |
| --- | --- | --- |
| NBD: decode the servers' replies into the output blocks | 8% of a large read | The copy is what lets a reply [survive a crash](VM-30-resend-equals-new-write.md). Avoiding it needs a destination buffer through the flow, the replicator and the frame decoder. |
| NBD: receive a large payload into its extent | 3% of a large write | It changes the memory file's record of the latest receive. |
| vhost-user: reuse the buffers of writes above 64 KiB | 2% of a large write, in page faults and `brk` | It is below the noise of our runs. |
| vhost-user: no copy of a write | 7% | The guest could change the data between the checksum and the two encryptions. |
