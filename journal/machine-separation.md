# Keeping copies on different machines

## Problem

Without `failure_domain`, each server was a domain of its own. With one server for each drive, a fifth of the groups of
three machines with two servers each had both copies on one machine, and status said `ok`.

## Options

| What identifies a machine | Result |
| --- | --- |
| a default `failure_domain`, written when a server enters the map | Does nothing for an existing pool. A pool with one rack as its domain still mixes copies on a machine. |
| `/etc/machine-id` or the boot id, reported by each server | Unknown when the manager creates the map, so a new pool would start with moves. Cloned images share the first, and the second changes when a machine restarts. |
| **a host that the servers' addresses have in common** | Chosen. It is a function of the version 1 map, so old and new nodes share the map without a migration. |

It misses a machine that has a separate address for each server. That machine still needs `failure_domain`.

Machines and domains are ranked, not required: `Overlap` orders a pair of servers, and placement takes the least. A pool on
one machine therefore still balances, rebuilds and exchanges hot groups. Before, a pool with a single domain could move no
group for space or load.

## Existing pools

Running `rebalance_homes` once would separate everything, but it ignores space. With three servers on one machine and one on
another, it doubles the data of the single server, which makes a half-full pool refuse writes. `separate_copies` moves a
group only while the receiver stays under 75%, and only when no other move or rebuild runs. In the unit test of that shape,
with servers 60% full, it moves 59 of 240 groups and leaves the rest reported.

The manager repeats the check every 5 s and not once, because a server of 0.1.0 can still put two homes on one machine
during the upgrade.
