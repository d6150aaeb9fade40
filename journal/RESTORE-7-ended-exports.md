# RESTORE-7: A restore disconnected running VMs

- **Found by:** an independent test of the operator's tools (model-labelled).
- **Symptom:** VMs that were attached, moved or restarted after the backup lost their sockets.
- **Cause:** Updates preceded the host's inventory, or omitted a disk that awaited a share or a release.
- **Fix:** A host gets nothing before its complete update. A recovered owner keeps its share and export generation, and
  awaits no release.
- **Test:** `RestoreSafety.ExportOfAnAggregatedDiskContinues` and `ExportsContinueWhateverTheOrderOfTheReports`.
- **Cost:** None known.
