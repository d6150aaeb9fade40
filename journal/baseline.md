# Baseline

Later versions are timed against **c9c2537**, the first commit at which `scenarios/demo.toml` passed
on running processes.

| Requirement | First commit at which it was seen to hold | Measured |
| --- | --- | --- |
| The demo: a payment disk keeps its reservation through a storm | c9c2537 | 151 of 151 windows, 97.6% utilization |
| `scenarios/limits.toml`: no window over a limit, and 99% of the limit delivered | fcf8248 | 0 of 355,751 windows exceeded, 99.08% |
| `scenarios/storm.toml`: every window met at 85% reserved, and 95% utilization | 38dd70f | 9,775 of 9,775 windows and at least 98.2%, with three seeds |
| `scenarios/storm-unreserved.toml`: the control experiment starves the payment disks | fcf8248 | 20% of the windows met |

`storm.toml` may have held since c772a8c, which fixed its utilization, but the machine was not idle
for any run between the two commits. `scenario-runs.md` lists the attempts.
