# The duration of `./run test`

The suite must stay under 30 minutes on 32 cores while it gains a test for each bug. These changes come from
[the archived tree](archived-tree.md), where they were measured.

| Option | Result |
| --- | --- |
| **clang-tidy 22 instead of 19** | It does not match inside system headers: 10 s instead of 32 s for `api_disks.cc`. It keeps every earlier check. Four of its new ones are off, because they flag fixed seeds, zeroed wire structures, constants and one halving loop. |
| **Run the linters, the unit tests, the sanitizers and the builds of the releases at once.** | A stage left cores idle while its last long jobs ended. |
| Run the end-to-end tests beside them too. | Rejected: their clusters evict a server that is short of CPU time, as they should. |
| **Give end-to-end workers one test at a time.** | The default gave one worker all long tests of a file. |

CTest's timeout is 1,200 s. It only ends a test that hangs: the bounds of the simulator tests are in virtual time. Under the sanitizers and beside other
load, `Grants.FollowTheWeightsOfDisksWithHotRanges` exceeded the former 600 s twice.
