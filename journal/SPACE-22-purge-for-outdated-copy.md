# SPACE-22: The outdated data of a returning server purged deleted disks

- **Found by:** a review of the purger's inputs for [SPACE-21](SPACE-21-scattered-trims.md) (model-labelled), and then shown in the simulator only.
- **Symptom:** A server of a full pool failed, data was trimmed, and a disk was deleted. The server's return purged that disk, unless it could move groups away.
- **Cause:** Its copies still had the trimmed data, and counted towards the data limit during its catch-up.
- **Fix:** A server reports only its full copies as `home_bytes`.
- **Test:** `UnevenMachines.DataThatWasTrimmedDuringAServersAbsencePurgesNothing`.
- **Cost:** A server that caught up refused new data beside deleted disks, until [SPACE-35](SPACE-35-outdated-copies-refuse-data.md).
- **What else counts:** The metadata and index memory of stored extents, fences and orphans. Every copy counts, outdated or not, once a store has been over 90% of its whole capacity for 10 minutes.
