# A rollback to d64d0fd with a torn write loses the sector (open)

Found by an independent test of the store (model-labelled). The rollback, without the documented `flowdisk wait`, gave `EIO`.

- **Cause:** That release takes a torn extent for a lost one, and drops the retained version.
- **Fix:** None was built. Another superblock version would also lock out 88abd4d. A record that only d64d0fd rejects makes it call the store corrupt, which invites a wipe. Status now shows torn sectors that wait.
- **Test:** none
- **Cost:** None.
