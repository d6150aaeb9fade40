# The duration of `./run test`

The suite must stay under 25 minutes on a fresh machine of 32 cores while it gains a test for each bug.

## First changes

These come from [the archived tree](archived-tree.md), where they were measured.

| Option | Result |
| --- | --- |
| **clang-tidy 22 instead of 19** | It does not match inside system headers: 10 s instead of 32 s for `api_disks.cc`. It keeps every earlier check. Four of its new ones are off, because they flag fixed seeds, zeroed wire structures, constants and one halving loop. |
| **Run the linters, the unit tests, the sanitizers and the builds of the releases at once.** | A stage left cores idle while its last long jobs ended. |
| Run the end-to-end tests beside them too. | Rejected: their clusters evict a server that is short of CPU time, as they should. |
| **Give end-to-end workers one test at a time.** | The default gave one worker all long tests of a file. |

CTest's timeout is 1,200 s. It only ends a test that hangs: the bounds of the simulator tests are in virtual time. Under the sanitizers and beside other
load, `Grants.FollowTheWeightsOfDisksWithHotRanges` exceeded the former 600 s twice.

## From 35 minutes, at 0.2.1

The machine was shared and overloaded, so no whole run was timed. The savings below are estimates from the CPU time of samples, divided by 32.

| Part | Sample | CPU time in all, about |
| --- | --- | --- |
| release build, 613 files | 8.1, 9.2 and 17.0 s for three files, of which parsing takes 6.0 to 11.8 s | 6,000 s |
| sanitizer build | 10.5, 13.5 and 28.8 s | 9,000 s |
| clang-tidy | 9.6, 8.6 and 15.4 s | 6,000 s |
| three old releases, of 259 to about 330 files | as the release build | 6,000 s |
| simulation and unit tests | the `Slow` ones are 86% of the elapsed time | not measured |
| end-to-end tests, on 8 workers | 39 tests with upgrades under load used 811 s of CPU time in 324 s on 5 workers and 4 cores | half a core per worker |

| Option | Estimated saving |
| --- | --- |
| **Build [one old release](mixed-releases.md).** | 2 minutes |
| **Run 16 end-to-end workers instead of 8.** They mostly wait for timeouts, and left three quarters of the machine idle. | half of that stage, 4 to 6 minutes |
| **Let the linters run on beside them,** at the lowest priority and on 12 cores. | 3 minutes. The earlier rejection was of all stages at once, without a bound on their jobs. |
| **Build only the test programs with the sanitizers.** No test ran that build's command line, tools or benchmarks. | 15 s |
| Precompile the library headers in the sanitizer build. | Not done. Three files took 7.5, 10.4 and 27.4 s; with the generated headers too, 6.8, 11.6 and 23.8 s. Each of 50 targets would spend 7 to 9 s on its own header. |
| Compile several files as one. | Not tried. Many files have constants of the same name. |

No test was dropped for time. If end-to-end tests begin to evict healthy servers, lower the linters' jobs first.
