# REPAIR-4: One waiting write kept all later ones in doubt

Found by an independent test of the store (model-labelled). A nearly empty store dropped its history and lost a sector, and reads waited over 60 s after an agent's crash.

- **Cause:** A disk had one watermark, below its oldest pending write.
- **Fix:** While the watermark stalls, pings list the pending sequences, after each MiB per server or 1 s. The store confirms the other writes with existing record types.
- **Test:** `WaitingWrite`
- **Cost:** Two optional fields and one log entry per confirmed block. It needs a new host and a new server.
