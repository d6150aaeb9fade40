# ADMIN-65: `wait`, `CAN STOP` and `survives_server_loss` approved a stop that blocked I/O

- **Found by:** independent tests of the operator's procedures and of replication, on processes (model-labelled).
- **Symptom:** After a machine had returned, `wait` approved the reboot of the machine with both copies: a stall of 16 s. In a recorded partition, `CAN STOP` approved
  a server of the small side: 48 unavailable groups.
- **Cause:** Four places each counted copies and servers in their own way. None looked at the machines of the complete copies, or at partitions.
- **Fix:** `check_stop` says whether the map after an eviction serves every group. `CAN STOP`, planned restarts, voluntary evictions and `survives_server_loss` use it.
  `wait` lasts while a group's complete copies share a machine and a member on another one still copies. The checks of room, of other machines and of the separation
  of copies omit servers across a partition.
- **Option that failed,** by reasoning: `wait` requiring `check_stop` for every machine. It would never return in a pool of two servers, whose deployment uses it.
- **Tests:** `ServerStop.IsApprovedExactlyIfEveryGroupStaysAvailable` compares each answer with the reconciler's next map, on random maps with partitions.
  `StopApproval.WaitsUntilAReturnedMachineHasACopyOfEveryGroup` checks the status.
- **Cost:** `wait` lasts until a returned machine has caught up.
