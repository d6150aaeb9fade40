# Cases without a fix

Independent tests (model-labelled) showed these on the unchanged programs. Each has a row in the README and a script in `tests/reproductions/cases.tsv`.
Each script was run again and failed. The machine was overloaded, so the rates below are computed or come from the simulator.

## SPACE-17: overwrites wait after a second loss in a full pool

A full pool has room for two copies without one machine. After a second loss, some data has one copy. P1 needs two copies of each overwrite, so each one takes new
space on a substitute, and overwrites of everything need more than the servers have. Dropping other second copies only moves the problem: those of acknowledged writes must stay.
An error would break P3 as well, and a guest survives a wait. A reserve for two losses would take another machine's capacity from every pool, against the documented shares.

Reads continue. Those after an agent's restart did not, which was [SPACE-16](SPACE-16-repair-on-full-substitute.md). Two kinds of read still wait:

- One that overlaps a write of the same session that is waiting. The server has the new data in one copy, which a failure could still undo.
  Returning the retained older version would be correct, but the protocol has no such read. That was not attempted.
- One of a range in doubt, once such ranges have taken the substitute to 111% of its capacity.

## QOS-23: a slow server stays while etcd has no quorum

A write needs every member of its group. To leave one out, all hosts and servers must agree that its copy no longer counts, or it would serve stale reads.
That agreement is the map's compare-and-swap, which needs the quorum. Until then, writes to its groups run at its speed. The misses are reported.

## LIMIT-11: a reservation that equals the limit, with large requests

A limit of 100 allows 500 units in every window of 5 s, and a request of 1 MiB completes as 128 units at once. Four in a window are 512, which breaks P4. Three are 384, or 77% of
the reservation. No schedule meets both, and limits rank above reservations. Admission cannot refuse the policy, because it does not know the sizes of the requests.

## QOS-24: a backup of a live disk spends the guest's reservation

A reservation belongs to a disk, and covers all its connections together, as its limit does. The disk gets it, so P5 holds. The agent cannot tell which of two NBD clients is the guest,
and a reservation for each connection would exceed what admission has counted. A priority for one connection would be a new setting.

## FAIL-11: a host of d64d0fd waits for a whole merge

That program sends a group's requests only while the map shows a live full copy. During a merge there is none. A map that showed the base as complete to such a host would make it
count that server's fence and ranges in doubt alone, and miss those of the merge's other servers. The wait ends with the host's upgrade.

## VM-31: a vhost-user guest under TCG runs a stale boot sector

TCG drops a translation when QEMU sees a write to its page. The agent writes to the shared guest memory from another process, and vhost-user has no message that invalidates translations.
Its dirty log is read only during a migration. KVM translates nothing, and over NBD QEMU writes the memory itself.
