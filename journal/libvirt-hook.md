# A path that a stored domain can keep

## Problem

Each attachment has a new socket, so that a fenced VM cannot reconnect to a later one (`export-identity.md`). libvirt stores
a domain's XML and sends it unchanged to the destination of a migration. `virsh migrate --live` therefore failed, and a domain
that was migrated with `--xml` could not start again. A script that looked the path up needed a manager and the `admin` key.
A `disk detach` of a running VM's disk hung that VM, at health `ok`.

The facts about libvirt below come from its 9.0.0 source: `qemuMigrationDstPrepareFresh`, `qemuProcessInit`,
`qemuProcessStop` and `docs/hooks.rst`. Only the chosen options were built; the others fail by reasoning.

## The path

| Option | Drawback |
| --- | --- |
| the agent keeps `NAME.sock` as a link | A fenced VM reconnects through it. |
| the hook rewrites the path in the XML | Only `migrate` and `restore` are filters. A start cannot change the XML. |
| a hard link | An agent's restart creates a new socket inode. |
| a link per domain and disk, with the UUID in the path | 127 bytes for the longest disk name, and a second domain on the same disk starts. |
| **a link per disk, which one domain claims** | A claim outlives a libvirtd that is killed in the middle of a start. The message names the file. |

The link changes only in `prepare`, which libvirt calls only for a domain that has no QEMU on that host. A fenced QEMU
therefore keeps a link to its own, ended socket. `migrate` must not change it: libvirt calls that hook *before* it
finds that the domain is already active, and calls no hook after it has refused.

## Telling a migration from a start

`prepare` gets the same arguments for both, and only a migration may attach a disk that another host has. A wrong guess
runs two guests on one disk.

| Option | Counterexample |
| --- | --- |
| `migrate` leaves a file | A refused migration leaves it too, and the next `virsh start` takes it. |
| the same, with a timeout | libvirt may probe QEMU's capabilities between the two calls, so the timeout must be long. |
| `migrate` adds a mark to the XML | `virsh dumpxml` copies it. |
| one random token in both, which `prepare` consumes | `virsh migrate --offline` of a running domain calls `migrate`, stores the marked XML and starts nothing. |
| **the same, unless the stored definition has the token** | libvirt marks a domain whose XML a hook has changed as tainted, which is one line in its log. |

## A fenced VM that migrates

An operator who evacuates a host after a partition migrates the fenced VM too. The destination would attach the disk as a
standby beside the real VM. No hook runs on the source before a migration, and the destination's XML names neither the source
nor the running instance. A hook must not call libvirt, so it cannot put the export's generation into the live XML.

The manager therefore records each host that loses an export by force, and refuses a hook's migration while there is one.
The fenced domain's own `release` removes the entry. After a crash of the host nothing does, so the operator runs one command.
The agent cannot do it, because it does not know whether a QEMU still runs.

## The credential

The host's own key would have needed no new file. But a host is not trusted with other disks' data, and a key that can
attach any disk to its host can read any disk. The hook has a separate key that exists only with `libvirt_hook`.

## Starting without a manager

The socket's name cannot be derived: it has the generation, or is a hash. A listing of the directory also shows the stale
sockets of a crashed agent, and the state file can be unwritable. The agent answers on a socket of its own instead.

## Counting clients for `disk detach`

A count that is only pushed is late: a client that connected a moment ago would lose its disk. The manager asks for a new
report, and waits up to 3 s for it and 1 s for a count of 0. A host that does not answer may have started a VM without a manager, so that
needs `--force` too. The first version ignored counts for disks that the catalog did not have on that host. After a
metadata restore the report precedes the catalog, and `disk show` gave 0 clients for running VMs; a simulator test found it.

## Tests

`tests/e2e/test_libvirt.py` runs three libvirt daemons in user, mount and PID namespaces. Under TCG, QEMU 7.2 loses guest writes in a
migration if the memory size is a multiple of 256 KiB, and libvirt rounds to 1 MiB, so the tests' `<emulator>` adds 8 KiB.
The guest boots with `<kernel>`. From the disk, SeaBIOS read the first sector and the guest then hung, also with
`qemu-storage-daemon` as the back end. The likely cause is that TCG keeps its translation of code that another process overwrites.
