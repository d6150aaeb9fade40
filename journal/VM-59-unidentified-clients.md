# VM-59: NBD clients whose process the agent cannot identify

Before Linux 6.9, an agent in a container knows only the user of an NBD peer. It [treated that user as one process](VM-54-ambiguous-reconnections.md), so a new client used up the entry of an interrupted writer W.
W's reconnection then counted as new, and overwrote the new client's acknowledged data. A connection that the peer dropped with a write in flight left no entry at all.

## No rule serves every rightful client

History A: W writes, is interrupted, reconnects and writes, is interrupted, reconnects and writes. History B: the second connection is another client's, and the third is W's. The agent's input is the same.
P3 requires the third write to succeed in A, and D11 requires its refusal in B.

| Option | Result |
| --- | --- |
| Another source of identity | None on Linux 6.1. `SO_PEERCRED` and `SCM_CREDENTIALS` give the process id 0. W's old socket proves nothing, because QEMU closes it before it reconnects. |
| Refuse NBD writes from unidentified clients | Safe, but no such VM can run. |
| Accept one writer for each interruption of the current writer (e2dad046) | Serves A over any number of restarts, and overwrites in B. B is far rarer: it needs a second writer on the disk of a running VM, and a W that is silent through two interruptions. |
| **Keep W's entry for the whole attachment, and so accept one reconnection** | Chosen, because data goes before availability. A gets `EPERM`, which is listed under VM-60. |

Only a transfer from the socket holder, which has the exact rank, removes an entry. While one exists, a new connection of that user gets the writer's age if the only entry is the writer's, and otherwise cannot write.
Of several such connections, the first to write wins, so readers disturb nothing. `NoFormerWriterRegainsItAmongClientsOfOneName` now excludes no history of such clients. One run of 200,000 seeds passed.

## Cost

A VM on NBD survives one end of both the agent and its holder, as at the restart of a container, and any number of transfers. After that one, the user's next VM on the same attachment cannot write either.
A VM that was killed with a write in flight counts as interrupted too. The NBD error names the remedy: detach and attach the disk. Identified clients and vhost-user are not affected.

## A wrong guess

The third option first assumed that entries of the writer's age are its own earlier connections. Two writers can inherit one age from an interrupted reader, and the random search found the overwrite at seed 98.
