# QOS-5: on devices with slow writes, backups break the reservations of readers

Found by an independent test of rates (model-labelled).

- **Symptom:** With writes that cost four reads and 85% reserved, every window missed, down to 84%.
- **Cause:** The floor was 7% of the units, which was 23% of the device's time. The light and rebuild rates counted units too.
- **Fix:** The device's scheduler charges those three with the measured cost of a write. Overdue jobs still count units, because P3 ranks above P5.
- **Test:** `SlowQosCapacity.SlowWritesOfBackupsLeaveTheReservationsOfReaders`; `slow_writes_let_backups_break_read_reservations.py`.
- **Cost:** Beside readers that reserve such a device, unreserved writers and rebuilds get less, by up to that cost. Nothing changes where writes cost as much as reads.
