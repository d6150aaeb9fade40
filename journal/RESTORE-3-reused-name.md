# RESTORE-3: A domain started on a deleted disk of the same name

- **Found by:** an independent test of libvirt use (model-labelled).
- **Symptom:** 64 of 64 blocks came from the deleted disk.
- **Cause:** The backup's disk kept the name.
- **Fix:** The disk that had the name at the later revision gets it. The other becomes `replaced-ID`; it is not deleted,
  because it may have been recovered. Servers store deletions, so a deleted disk is not attached while an orphan may be
  its successor.
- **Test:** `RestoreSafety.AttachedDiskTakesItsNameFromTheDeletedOne` and `DeletedDiskIsNotAttachedInPlaceOfAnOrphan`.
- **Cost:** Two optional fields, and a revocation for each deletion.
