# A new etcd cluster token for each bootstrap

## Problem

`safety/6`, on the release with etcd 3.4.23: two of three members are erased and bootstrapped, and the third returns
with its old log. All three report cluster id 11908715906203866429 and term 5. Linearizable reads return revision 8
with two disks from two members, and revision 56 with one disk from the third. The manager then lost the new disk.

etcd's source (`membership/member.go`) explains it: a founding member's id is a hash of its peer URLs and the cluster
token, and the cluster id is derived from the member ids. With the default token, every bootstrap gives the same ids.

The token must be equal on all members and differ from every earlier one. The documented command,
`etcd bootstrap --config FILE`, runs separately on each machine, and in a restore any minority may be off.

## Options

| Option | Verdict |
| --- | --- |
| A required `--token` | Breaks the documented commands, and a token in a runbook is reused. |
| A token from `config generate` | A restore does not generate, and the files would have to be distributed first. |
| The time, rounded | Members on two sides of a boundary disagree, and two bootstraps in one period agree. |
| The first member starts alone and adds the others | It has a quorum by itself, so two such founders are two clusters. The first member may be the one that is off. |
| `metadata restore` removes the members that have not started | The old member may return before that, or have another id than the founding one. |
| The members vote on a random token before they start etcd | Chosen. |

None of the others was built.

Every member still starts with the full member list, so two tokens cannot both have a quorum, and the vote has to be
live but not safe. Ballots exist in memory only, so a later bootstrap cannot find an old one. They are served on the
client port with the member's certificate, because `cluster start` waits for that port. `cluster up` writes one token to
all members and skips the vote.

## Two findings about joining

- A member that starts late cannot learn the token, and needs none: with `--initial-cluster-state=existing` etcd takes
  its founding id from a peer. The first plan used the remove-and-add path of an erased member, but etcd adds a member
  only while all others are connected, so in a cluster of five the fourth would wait for the fifth.
- etcd takes that identity from the first peer that answers, in URL order, whatever the peer's cluster
  (`cluster_util.go`). An old member could thus recruit an erased one. A member now joins only while every answering
  peer is in the list of the quorum.

## What an old member does now

It runs without a quorum, so it answers no read, and clients move to the next member. Its start logs the way out.
The script then printed `health ok` for a cluster that one more failure would stop, so the manager now reads from each
member every 2 s, and status names one that has failed three times in a row.

Twelve bootstraps of three members and twelve of five, started up to a second apart on a busy machine, each gave one
cluster with every member, and 24 different cluster ids. Erasing the old member automatically was rejected: its data may
be the only copy of changes that the backup lacks.
