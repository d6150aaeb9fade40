# The duration of `./run test`

## Problem

The suite took 21 minutes on 32 cores, with its stages in sequence: about 7 for the linters, 3 to 8 for the sanitizers and 4.5 end to end. It had to stay under
20 while it grew, without dropping a check. Only the options in bold were built, and only the first was measured by itself.

| Option | Result |
| --- | --- |
| **clang-tidy 22 instead of 19** | It does not match inside system headers. CPU time fell from 32 to 10 s for `api_disks.cc`, and from 52 to 15 s for `space_test.cc`. It keeps every earlier check. Four of its new ones are off, because they flag fixed seeds, zeroed wire structures, constants and one halving loop. |
| Lint one translation unit per directory. | The anonymous namespaces of neighboring files share names. |
| Precompiled headers | They would shorten both builds, but clang-tidy 22 cannot read those of clang 19. |
| **Run the linters, the unit tests, the sanitizers and the builds of the releases at once.** | A stage leaves cores idle while its last long jobs end. The compilers have a lower priority than the tests, which have timeouts. |
| Run the end-to-end tests beside them too. | Their clusters evict a server that is short of CPU time, as they should. |
| **Give end-to-end workers one test at a time, the longest files first.** | The default gave one worker consecutive tests of a file, and the files with guests and upgrades sort last. |

The build of d64d0fd is new work, for the upgrade from that release.
