# QOS-52: a disk that pauses misses its aggregated reservation, and nothing reports it

Found by an independent stress test on a real cluster (model-labelled).

- **Symptom:** The only active disk of 30 read 1 MiB and paused for 120 ms. It got 51 to 154 IOPS instead of 516, with status `ok` and no event.
- **Cause:** A pause lowers the disk's share to the even one. The next request left at once with the deadlines of that share, or with none, and a fragment that has left keeps its deadline.
  The detector held each window to its lowest share, which one pause made the even one.
- **Fix:** A disk whose share follows its own low demand sends no fragment with a deadline over 50 ms away. It first sends its pending units as demand, outside the rounds, and waits for the answer.
  A full queue is owed the share of each moment. A disk without limits no longer gets the cause `limit`.
- **Rejected, by reasoning:** Keeping an idle disk's share lets 30 disks wake up with the whole reservation each. Dividing it among the recently active disks fails once the others send a few requests per second.
  Raising the deadlines of sent fragments needs a new message, and new keys in three schedulers.
- **Cost:** One round trip before the later fragments of such a request, also in an idle pool; 50 ms while the exchange's server is silent. A host sends at most 200 more exchanges per second.
- **Remainder:** A paced client whose queue is never full is still held to its lowest share. Disks that are all busy at a small share are QOS-54.
- **Result:** The original case got 666 to 691 IOPS, and missed none of 301 windows.
- **Tests:** `PausingMember.*`.
