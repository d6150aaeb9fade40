# Driving the pool from OpenStack

## Problem

A cloud creates, attaches and deletes disks without an operator. A first driver against release 0.2.1 showed what was missing: its only credential could write to etcd,
a repeated detachment failed after a migration, the guest's serial number was not the volume's ID, and Nova had no way to plug a vhost-user disk. Options that are not in bold were rejected on paper.

## The API

| Need | Option | Why, or why not |
| --- | --- | --- |
| credential | an admin without an etcd certificate | It could still abandon servers and revoke keys. |
| | **a role for the paths of disks, snapshots and policies** | One rule in the router. It includes `purge` on a deletion, because a failed import uses that. |
| repeated detachment | always succeed for a host without an export | An operator who mistypes the host would take the disk for detached. |
| | **the field `if_attached`** | |
| serial number | libvirt's `<serial>` | libvirt refuses it for this type of disk. |
| | **a field of the disk, set at its creation** | It never changes, so no running guest needs to be told. A rollback, a recovery and a metadata restore keep it; a clone does not inherit it. |

## QoS

| Option | Why, or why not |
| --- | --- |
| the rates as each disk's own | A changed specification would need a request for each volume. |
| **a dedicated policy for each specification** | Cinder has no call for a change, so the driver compares them when Cinder polls the statistics. |
| update the policy at each attachment | A change that fails admission would then stop VMs from starting. |

An unknown key is an error. Cinder accepts any, and `minIops` would otherwise give a payment disk no reservation.

## Nova

Nova's table of volume drivers is a constant, and os-brick has no connector for a Unix socket. `nova.virt` is a namespace package, so a subclass of the libvirt driver adds the entry, and no file of Nova changes.
NBD would need no shared memory, but has 16 requests in flight, and libvirt 9.0 cannot set its `reconnect-delay`.

In a live migration Nova rewrites a disk's XML only if it finds it by its serial number, so the path must be equal on both hosts. It is a link that has the instance's name: with
only the volume's, a fenced QEMU would reconnect to another instance's attachment. The libvirt hook is not used, because Cinder makes the attachments.

Nova also finds a disk by its serial number for an online extension, and then calls `blockResize`, which libvirt refuses. The agent has told the guest by then, so the subclass does nothing.

A resize to the same host has two attachments with one export, so the driver counts them. A detachment is forced only for a host that the manager does not hear, since forcing it for a connected QEMU would
turn a mistake into a hung guest.

## Hot-plug without a cloud

libvirt calls no hook for `attach-device`. `libvirt-hook plug` does the hook's step for one disk, from the domain's XML. It refuses a disk that the domain has, because a new link would unfence its QEMU.
A domain that started without a flowdisk disk has no `flowdisk-watch`, so the command starts one.

## Tests

Installing `python3-cinder` and `python3-nova` adds 219 packages, among them `open-iscsi` and `udev`. Unpacking only the Python ones took 10 s, and runs beside the other stages. The four tests took 28 s on a loaded machine.

They stand in for Cinder's API service and Nova's compute manager, from a reading of their source. A full cloud was not run. The test's QEMU has the agent's user, so it checks the grant's link, not its effect.

A wrong guess: Nova detaches with XML that it has parsed and written again, which loses the `source` of this type. That was expected to need a patch, but libvirt matches by the target.
