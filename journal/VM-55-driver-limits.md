# VM-55, VM-56: vhost-user's size limits kept guests from booting

Found by comparing public bug reports of other back ends with this one (model-labelled).

## VM-55: UEFI could not load a boot file above 32 MiB

- **Cause:** The 32 MiB of the backend were announced as `size_max` x `seg_max`, and enforced. OVMF negotiates neither, and reads a contiguous file with one request. The refusal was not logged.
- **Fix:** A larger read or write runs as consecutive parts of 32 MiB in one entry. Every invalid request is logged with its values, and counted ([ADMIN-60](ADMIN-60-failed-requests.md)).
- **Why consecutive:** Parallel parts would need a connection's whole memory budget of 64 MiB. One part already spans all servers.
- **The other limits:** A discard's size comes with its feature, and a chain cannot be longer than the queue, so no driver can miss them.
- **Order:** Overlapping writes and reads wait for the last part of a write. A write does not wait for the later parts of a read, because that read may stall on sectors that only the write makes readable.
- **LIMIT-19:** At first the limiter charged each part at its own completion, while the guest sees one. In `VhostUser.LimitHoldsAfterAReadOfSeveralParts`, small reads follow one of 64 MiB at a limit of 2,000, and a window had 2,805 units/s.
  Now each part passes the dispatch stage, and the last one passes the reply stage with the whole cost, counted from the first part's arrival. The stored bound on the lead follows that cost.
- **Still open:** A successor without that record assumes a request of 32 MiB. Assuming the real maximum, 4 GiB, would make every disk with a limit below 100,000 wait a whole window after each forced attachment, and lengthen
  the stalls of FAIL-16 and MOVE-23. Linux sends 1,280 KiB unless `max_sectors_kb` is raised, so I left it. `LimitHoldsAcrossARestartAfterAReadOfSeveralParts` has the expected failure.

## VM-56: FreeBSD refused `size_max` of 256 KiB

`vtblk_attach` fails if `size_max` is below `maxphys`, 1 MiB by default. This is from its source; no FreeBSD guest was booted.

| Option | Result |
| --- | --- |
| Drop the feature | QEMU refuses to load a migrated guest that has negotiated a feature which the destination lacks. |
| 1 MiB with 32 segments | Keeps the product at 32 MiB, but cuts a fragmented Linux request to 128 KiB. |
| 32 MiB, my first choice | Some releases of SeaBIOS truncate `size_max` x `seg_max` / 512 to 16 bits. That gives 0, and an endless loop. 16 MiB does too. |
| **4 MiB** | Chosen. It needs the parts above, and leaves room for a raised `maxphys`. `BlockConfig.HasLimitsThatKnownDriversAccept` has the conditions. |

## `SET_OWNER` kept the old memory table

QEMU keeps the socket when a device is unplugged, and the next device adds its regions again. They overlapped the old ones, so the agent closed the connection once.
`SET_OWNER` on a stopped device now releases the regions, the dirty log and the inflight region, in the agent and in the holder's copy of the settings.
