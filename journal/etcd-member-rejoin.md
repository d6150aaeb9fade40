# An etcd member that starts without data

## Problem

`flowdisk etcd` derives etcd's options from the cluster file. The usual recipe passes
`--initial-cluster-state=new` on every start, because a member with data ignores it. A member whose disk
was erased then derives the same member id again and votes with an empty log. etcd refuses that only if
a peer answers at that moment. The concern came from reading the options; the experiment confirmed it.

## Experiment

Three members, Debian's etcd 3.4.23. Kill member 2. Create a disk, which members 0 and 1 commit. Kill
member 1 and erase member 0. Start member 0, after 3 s member 2, and after 8 s more member 1, which still
has the disk. List the disks. Three runs of each design, all six at the same time.

| An empty member | Disk listed afterwards |
| --- | --- |
| bootstraps under its old identity | 0 of 3: members 0 and 2 elected the stale member 2 |
| asks a quorum to remove and add it, and waits until one does | 3 of 3 |

## Options

1. Always bootstrap. Loses committed metadata, as measured. A lost cluster map change is worse than a lost
   disk name: it can make a stale server a complete copy again.
2. Rejoin if a peer answers, and bootstrap otherwise. This was the first plan, since it needs no extra
   step. It is exactly the failing case above: no peer answers when member 0 starts. Not built.
3. Bootstrap only after `flowdisk etcd bootstrap`, whose marker the next start consumes. Chosen. It costs
   one command per member for a new cluster, and a forgotten command is named in the member's log.

Option 1 has no commit of its own: running `etcd bootstrap` on the erased member reproduces it.
`test_wiped_etcd_member_does_not_help_elect_a_stale_one` keeps the sequence.

## Other findings about etcd 3.4

- It accepts every certificate of its authority, and the JSON gateway ignores the client's common name.
  With one authority, any host could have read the key of the attachment tokens. etcd therefore has a second one.
- It has no option for the minimum TLS version. Allowing only an RSA cipher suite, with P-256
  certificates, makes every TLS 1.2 handshake fail; `test_tls_1_2_is_refused` checks both ports.
- With client certificates, the gateway logs a warning per request: the last five lines of one member's
  log spanned 0.4 s in a four-server pool. The log level is therefore `error`, which also hides etcd's
  slow-disk warnings.
