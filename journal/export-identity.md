# The identity of an export

## Problem

An export's socket was `NAME.sock`, and QEMU with `reconnect-delay` connects to that path for ten minutes. On 6332a21 a
VM that `--force` had fenced overwrote the new owner's data when the disk returned to its host, and the VM of a deleted
disk read and overwrote a new disk of the same name. The servers cannot tell, because the agent sends those requests
under its current session.

The simulator had hidden this. Its `attach_disk` closed the former clients of a host, with the comment that they
"would reconnect to the new export as a second writer". Now they keep reconnecting. With generations switched off,
125 of 300 seeds fail (a run that also had two unrelated fixes removed), and so do 6 of the 8 `ExportIdentity` tests.

## Options

Only the last was built; the others fail by reasoning.

| Option | Drawback |
| --- | --- |
| keep the path, and put the identity in the NBD export name | The documented QEMU options send an empty name, which must then be refused: every VM breaks at its next reconnect. |
| keep `NAME.sock` as a symbolic link | Whoever uses it keeps the fault. |
| the attach epoch in the path | It changes with each move of a live migration, and does not change when an aborted migration is retried. |
| a random number from the host | Lost with the state file, after which running VMs lose their sockets. |
| a random number from the manager | A host cannot tell a newer export from an outdated record, such as one from a restore. |
| **the catalog revision at which the export began** | The path of each attachment must be looked up. |

Revisions only grow, across leaders and restores. That gives the host one rule: an attachment is a new export if its
generation is above the last revision that the host has seen of the disk. This also covers a host that restarts from
an old state file and is then told to stand by, which before kept the deposed VM's connection.

## Mixed versions and restores

| Case | Result |
| --- | --- |
| an old manager sends no generation | 0 is never "newer", so existing exports continue; a new one gets `NAME.sock` |
| an old agent ignores the generation | It stores it as an unknown field. The socket's generation is therefore a separate field of the state file. |
| an old manager moves a disk and copies the unknown fields | The record's generations count only under the attach epoch that they were written with. |
| a restore renames a disk or has an older generation | The host keeps its socket and its export name. |

In each case the catalog can disagree with the host, which matters once the host loses its state file. The first design
accepted that. But managers are upgraded first and hosts over days, and the VMs attached meanwhile run for months. Hosts
now report the generation that they serve, and the manager stores it.

## What remains

- An attachment made while the leading manager or the agent is of 0.1.0 gets `NAME.sock`, and has the old fault towards
  other such attachments. No later one reuses that path.
- A restore that cannot tell whether an attachment ended after the backup keeps it, and its socket returns. The servers
  refuse its session if the disk has had another owner since.
