# REPAIR-22: the XOR of three index pages passed for a fourth

Found by the simulator (model-labelled), in seed 1,990,001,625. No release has format 2.

- **Symptom:** A server with five adjacent unreadable index pages ended with a malformed node, in a page whose checksum was valid.
- **Cause:** An unreadable page reads as zeros. With a page and its parity page both lost, the reconstruction is the XOR of the column's other pages, and only the checksum can reject it.
  A CRC is affine, so the XOR of an odd number of valid pages is valid for the XOR of their numbers, and 1, 5 and 9 give 13. The result was also written back.
  Had it decoded, the index would have had wrong entries, instead of a report of its damage and a salvage.
- **Fix:** The checksum covers a nonlinear hash of the run's id and the page's number.
- **Rejected:** Refusing a parity page of zeros. An outdated parity page of an earlier run in the same slot cancels in the same way.
- **Test:** `DamagedRunTest.APageAndItsParityPageAreAnErrorAndNoAnswer`. The existing test damaged two data pages, which leaves an even number.
