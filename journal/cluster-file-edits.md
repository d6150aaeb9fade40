# Edits of the cluster file

## Problem

`config generate` accepted every valid file. A new `group_count` got a remark and was then ignored, a deleted etcd member
still counted for the quorum, and nothing said which nodes had to restart. Two servers could name one device.

## Options

Only the last was built.

| Option | Drawback |
| --- | --- |
| nodes reload their file | Most keys, such as addresses and devices, cannot change in a running process, so both procedures would remain. |
| compare the file with the running pool | Generation must work while the pool is down, and nodes do not report their settings. |
| **compare it with the previously generated file** | The steps are printed once. Generation cannot tell whether the pool exists, so an edit before the first start needs `--force`. |

The shared device is checked when a file is generated and not when a node starts, so that an upgrade cannot stop a node over another node's entry.

## A wrong guess

The first test of several edits at once swapped two servers' addresses, and followed the printed steps. `server update` failed: the map
changes one server at a time and never gives two servers one address, so no order works. Such an edit is refused now.

## Readiness

An etcd member reports readiness before it has a quorum. etcd's own notification comes only with one, so `systemctl start` of the first
member would block until the second had started. An agent reports once it has restored its exports, without a manager, for the same reason.

etcd 3.7 removes the options with the prefix `experimental-`, and 3.4 has only that spelling of the one that is needed, so the member asks
`etcd --version`. A script that stands for `etcd` checks the option's spelling, and every option that a member passes is defined in the
sources of 3.6 and 3.7. No binary of those was available. With Debian's 3.5.30, the 119 end-to-end tests of bootstrap, metadata loss, failover, security, revocation, operations,
certificates, status, the API and the command line showed one difference: it refuses a foreign certificate with the alert `unknown ca` instead of `bad certificate`. Three members also went from 3.4.23 to 3.5.16 in turn, under verified load. The suite
does not run both, because Debian 12 has only 3.4.
