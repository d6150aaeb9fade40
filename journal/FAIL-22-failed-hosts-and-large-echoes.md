# FAIL-22 and FAIL-23: without most hosts, a rack's MTU fault evicted the wrong servers or none

- **Found by:** an independent test of failure detection (model-labelled).
- **FAIL-22:** With two of three hosts powered off, a rack's MTU fault stalled I/O for 16 to 35 s (B3), against 7 to 9 s at 88abd4d.
  `SpeedMonitor::lacks_large_echoes` counted the failed hosts, so every server suspected its own network.
- **FAIL-23:** A rack that reached one of two hosts evicted the rack that reached both. Exactly half of the hosts cleared it, both racks blamed their successors, and the first report won.
- **Fix:** A server that reaches some hosts, but not most, compares its count with its peers' ([since replaced](membership-from-reports.md)). With most hosts or none, it decides as before.
- **Failed attempt:** comparing with the highest count of a peer in every case. FAIL-12's script then held in only 2 of 4 runs. That code is lost, so the cause is inferred:
  a healthy server may start its survey 2 s after a faulty one, which meanwhile sees no higher count than its own 0. Counts are now requested, and 0 never clears a server.
- **Tests:** Without the fix, `Partition.*AfterMostHostsHaveFailed` fails at 6 of 6 seeds, `*WithHalfOfTheHostsIsEvicted` at 4 and `*OnlyWithAnIdleHostIsEvicted` at 5.
  With it, each passed at 30 seeds with racks of two and of four, with stalls of at most 5.5, 7.5 and 8.8 s. The script stalled for at most 4.3 s and 6.1 s (3 runs each).
- **Cost:** Two optional fields, absent without such a fault. A server without most hosts reports its successor up to 2 s later. While a server of 88abd4d is up, its count is missing, and FAIL-22 remains.
