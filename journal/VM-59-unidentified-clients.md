# VM-59: NBD clients whose process the agent cannot identify

Before Linux 6.9, an agent in a container knows only the user of an NBD peer. It [treated that user as one process](VM-54-ambiguous-reconnections.md), so a new client used up the entry of an interrupted writer W.
W's reconnection then counted as new, and overwrote the new client's acknowledged data. A connection that the peer dropped with a write in flight left no entry at all.

## Options

| Option | Result |
| --- | --- |
| Another source of identity | None on Linux 6.1. `SO_PEERCRED` and `SCM_CREDENTIALS` give the process id 0. W's old socket proves nothing, because QEMU closes it before it reconnects. |
| Refuse NBD writes from unidentified clients | Safe, but no such VM can run. |
| Accept one reconnection per attachment | Safe, but every VM gets `EPERM` at the container's second restart. |
| **Keep W's entry for the whole attachment, and accept one writer for each interruption of the current writer** | Chosen. A single client survives any number of restarts. |

Only a transfer from the socket holder, which has the exact rank, removes an entry. While one exists, a new connection of that user gets the writer's age if the writer itself is interrupted, and otherwise cannot write.
Of several such connections, the first to write wins, so readers disturb nothing.

## What remains

History A: W writes, is interrupted, reconnects and writes, is interrupted, reconnects and writes. History B: the second connection is another client's, and the third is W's. The agent's input is the same.
P3 requires the third write to succeed in A, and D11 requires its refusal in B. B needs a second writer on the disk of a running VM, two interruptions, and a W that is silent through both. A needs only two restarts of a container.
A is served, so B stays in the known issues. To serve B instead, `find_unidentified_age` must return 0 for every entry other than the writer's.

## Cost

After one interruption, the user's next VM on the same attachment cannot write once the reconnected one has exited. That includes the second VM after one that was killed with a write in flight.
The NBD error names the remedy: detach and attach the disk. Identified clients and vhost-user are not affected.

## A wrong guess

"Entries of the writer's age are its own earlier connections." Two different writers can inherit one age from an interrupted reader, and the random search found the overwrite at seed 98.
An entry is now marked when a successor takes the access while it is interrupted, and an unmarked one refuses every reconnection.
