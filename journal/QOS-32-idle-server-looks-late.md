# QOS-32: an idle server with a very slow CPU is evicted beside a hot disk (open)

- **Symptom:** `SixServers.NoTenantCanHaveAServerEvicted` fails at its own seed at 592870a. It failed at 2 of seeds 1 to 24, and at 1 of them without the larger
  reservation margin, which therefore only moved the fault to that seed.
- **Test:** `SlowTenantEviction` runs it at 24 more seeds, as an expected failure.
- **Seen:** The evicted server has 0 to 2 requests per second, yet runs for 70% of the time, and its timers are overdue for 55%. Its probes take over 100 ms,
  and a late server with a low throughput counts as too slow. The test's CPUs have 0.2% of the normal speed.
- **Likely cause, not confirmed:** The measurement sustains itself. `SpeedMeter`'s timer of 5 ms runs while timers are late for a quarter of the time, which its own cost
  achieves on such a CPU. A late server also probes in every round.

The first guess was that the probes of the two hot servers carried their delay. Commit 2a2ebd0 has the last of these variants:

| The network probe avoids a peer whose timers are overdue for 70% of the time | Seeds with an eviction |
| --- | --- |
| always | 0 of 48, but `KeepsBusyAndUnequalMachines*` fails |
| if that is twice the median peer's share | 4 of 48 |
| if it has twice this server's load | 5 of 96 |

The last passes every test of evictions at its own seed, but does not lower the rate of the fault, so it was not kept.

## A server without requests is not judged by its throughput

Five of six evicted servers had served no request in the last second. Their throughput was that of their own probes, which is always under a third of what the peers have proved.
So a late probe alone evicted them. The rule for late servers now needs a request; starvation and slow devices have rules of their own.

| Seeds with an eviction | 1 to 120 | 121 to 420 |
| --- | --- | --- |
| before | 6 | not run |
| after | 0 | 4 |

The remaining ones were not traced. The sixth server had four requests per second, so the rule probably needs the demand and not only its presence.
