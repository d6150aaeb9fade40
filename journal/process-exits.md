# Every error that ends a process

A search of `src/` for `FLOWDISK_CHECK`, `throw`, `on_fatal_error`, `fail`, `.at`, `.value` and signal handling, and a
reading of each one's callers. The review is model-labelled. The rule: a process may end for its own configuration, its
own device or a violated invariant. Nothing that a peer, a client or one disk does may end it, and nothing may end all
processes of a role at once.

## Fixed

| Trigger | Ended | Now | Test |
| --- | --- | --- | --- |
| a failed save of the state file | agent | continues ([unwritable-host-state.md](unwritable-host-state.md)) | `UnwritableState` |
| an unreadable or corrupt state file | agent, at every start | retries, and takes the manager's attachments | `HostAgentTest` |
| a read-only state directory | agent, at every start | locks through a read-only descriptor | by hand; it needs a mount |
| one stored disk whose socket cannot be created | agent, at every start | that disk is `FAILED`, and retried every second | `HostAgentTest` |
| a frame body above 16 MiB. A host could cause one with an audit message of 16 MiB, which the receiver extends and sends on. So could very long lists of attachments or fences. | any server or coordinator; manager | that connection closes | `ChannelTest` |
| a map in etcd that does not parse or has another format version | every server at once | logged and ignored | `CorruptMetadata` |
| a sparse device file on a full file system | server, at every start | the file is allocated if it fits | `StorageTest` |
| `SIGXFSZ` | any node | ignored | `test_file_system_faults.py` |
| unread replies, until the kernel kills the process | agent, server, manager | bounded ([unread-replies.md](unread-replies.md)) | `ExportTest`, `UnreadReplies`, `test_unread_replies.py` |
| an unreadable sector | server, at every start | a corrupt block; fixed with the store's media errors | the store's tests |
| a serialized map above 1 MiB, the limit of the store's label | every server at once | a server that could cause it is refused; such a map is neither committed nor adopted | `MapSize`, `CorruptMetadata` |
| a map of another pool | every server at once | refused; fixed with the pool's identity | the pool identity tests |

## Intended

| Trigger | Ends | Why |
| --- | --- | --- |
| an invalid configuration or credential, an address in use, no io_uring, a directory or lock that cannot be created, a device or state file that another process holds | that node, at its start | It has served nothing yet. |
| a state file of another host or a later version | agent, at its start | Continuing would replace it. |
| a failed write or sync; a read error that is not a media error; a failed probe | server | After a failed sync the device's contents are unknown. Its groups fail over. |
| a device that is too small, foreign or another server's; an unreadable superblock; a corrupt commit that is not the last; a corrupt saved map | server, at its start | It must neither serve nor overwrite that store. |
| removed from the pool; replaced by another process of its name | server | It has no role left. |
| no data and no permission to bootstrap; no `etcd` program; a refusal by the other members | etcd member, at its start | |
| a full or failing file system | etcd member | etcd's own behavior |
| `SIGTERM`, `SIGINT`, `SIGHUP` and other signals with a fatal default | any node | |

Commands throw `Failure`, which `main` prints as one line.

## Checks that input cannot reach

| Check | Guarded by |
| --- | --- |
| ranges, sizes and sequences in `block_store.cc`, `file_storage.cc` and `commit_log.cc` | `validate_request` for hosts. Servers are trusted, and the wire fuzzer sends their messages too. |
| `format.h`, `replay_batch.cc`, `Buffer::slice` | checksums and record validation before use; the store fuzzer |
| a commit of the catalog or the event log fails | Their only condition is the leader's record, whose conflict ends the leadership first. |
| the revision counter overflows | The leader steps down at half of the range. |
| `choose_partner` finds no server | A drain leaves two active servers. |
| `read_lease`, the device model's speed | the ranges of the configuration and the command |
| `.at` on JSON in API handlers; etcd's responses | `FieldReader::require_fields`, and the API fuzzer; a `catch` in `etcd_json.cc` |
| `.at` on tables of peers, hosts, calls, flows and connections; timers, ring slots, segment counts | internal invariants |
| an API client without a certificate | OpenSSL fails the handshake. |

## Open

| Trigger | Ends | Note |
| --- | --- | --- |
| no memory: `std::bad_alloc`, a null result of OpenSSL or curl, the kernel's killer | any node | A server's index has no bound, so one disk's data can cause it. That needs the index on the device. |
| the log has no free segment | server | Space accounting must prevent it. |
| `io_uring_enter` fails with an unexpected error | any node | |
