# The program is linked with ThinLTO

## Problem

An agent's and a server's profiles are flat: no function of ours has more than a few percent, and a request passes dozens of small functions in different files.
[An earlier run](agent-speed.md#each-step) gained 6% from `-flto=thin`. It was dropped, because each test program would have needed the slow link too, or the shipped program would have been untested.

## Decision

The libraries of `src/` are compiled with `-ffat-lto-objects`, so each object holds machine code and bitcode. Only `flowdisk` is linked from the bitcode.
That one file is what the end-to-end tests, the reproductions and the scenarios run, and what the package contains. The unit tests and the simulator link the machine code. Sanitizer builds have no bitcode.

Clang 19 does not pass `--fat-lto-objects` to `lld-19`, and the link then silently uses the machine code. The option is therefore given to the linker itself.

## Results

`benchmarks/compare.py --seconds 2` on 16 idle EPYC cores, with both programs linked from the objects of a01cc6e6. Medians and ranges of three alternating runs; the machine waited 77 s for its hypervisor, and the 1 MiB reads were noisy.

| Job | Link | Requests/s | CPU us per request | Servers; agents |
| --- | --- | --- | --- | --- |
| 8 KiB read | plain | 172,400 (170,700-179,600) | 41.9 (38.6-42.2) | 18.0; 21.3 |
| | ThinLTO | 186,800 (175,800-190,100) | 37.4 (37.3-40.0) | 15.9; 19.7 |
| 8 KiB write | plain | 85,500 (82,000-90,600) | 85.2 (80.5-88.6) | 44.2; 35.9 |
| | ThinLTO | 90,900 (90,700-93,200) | 80.7 (76.2-80.9) | 42.2; 33.4 |
| 1 MiB read | plain | 1,949 (1,739-2,568) | 4,020 (3,870-4,130) | 1,990; 1,780 |
| | ThinLTO | 1,910 (1,759-2,508) | 4,080 (3,890-4,080) | 2,020; 1,790 |

The ranges overlap a little. Compiling those objects and linking both programs took 138 s on 32 cores. A cache in the build directory shortens later links.

Not tried: profile-guided optimization. It needs either a second build and a training run in CI, or a generated profile in the repository.
