# Configuration, packaging and the local cluster

## One schema for every node

Each node needs its own settings and the addresses of several other roles. A schema per role would mean
five parsers and five writers. A node's file is instead the cluster file plus `node = NAME`. The cost is
quadratic size, which patterns such as `host-{0..949}` avoid: 1,000 nodes take a 25-line file and 21 MB of
output, nearly all of it file system blocks for keys and certificates. Generating them took 6.2 s, and
1.6 s when nothing had changed (one run each, load average 40 on 32 cores). That was not worth optimizing.

Some edits do not apply on restart, because the cluster map holds a server's addresses and failure domain.
At first such an edit was silently ignored, so an operator who added racks to the file would have believed
that copies were separated. Now `config generate` names the command, and `server update` applies it.

## Input checks that review added

| Input | Would have | Now |
| --- | --- | --- |
| `device = "/dev/x"` with `size`, device missing | created the store in the memory file system `/dev` | refused |
| `metadata backup /dev/stdout` as root | replaced the link by renaming over it | refused |
| `config generate other.toml --output .` | overwritten an unrelated `cluster.toml` | refused |

Of 25 re-saved variants of the example cluster file, 12 gave the expected result (CRLF among them).
The other 13 were rejected with the line and cause: non-ASCII names, CR line ends, a Markdown fence, a
no-break space, and empty or missing values. None was misread.

## Local cluster

- **Ports.** A killed node's port is free until it restarts, and a concurrent cluster or an outgoing
  connection can take it. Each cluster uses its own random address in 127.0.0.0/8 instead of 127.0.0.1.
- **Process ids.** A pid file can name a reused id. Each node inherits a POSIX record lock across `exec`,
  and `F_GETLK` returns its owner. The lock ends with the process, before it is reaped.
- **Start order.** Starting all nodes at once left one of two hosts redirected, and the status `degraded`,
  when `up` returned: its first connections had been refused. Hosts now start after the other nodes.

## The package under systemd

`docs/deployment.md` was followed in a QEMU guest with a minimal Debian 12 (Linux 6.1, systemd) and two
emulated NVMe devices, with 512-byte and 4 KiB sectors. The udev rule, the unit's sandbox and the socket
group worked unchanged. A user outside the group was refused, and one inside could not read the keys.
8 MiB compared equal after a restart of all units, and removing the package stopped and disabled them. This
takes over six minutes under emulation, so the tests run the extracted package on files instead.
