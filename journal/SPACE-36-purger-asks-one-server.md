# SPACE-36: The purger asked only the last full server

- **Found by:** a reading of the purger (model-labelled), and then shown in the simulator only.
- **Symptom:** A full pool kept a deleted disk whose data was on two of its four servers.
- **Cause:** The purger always asked the full server with the highest index. If that one held too little of the deleted disks, nothing was purged.
- **Fix:** It asks the full servers in rotation.
- **Test:** `DiskPurger.AsksEveryFullServerAboutDeletedDisks`.
- **Cost:** None. A purge waits 5 s for each full server that is asked in vain.
