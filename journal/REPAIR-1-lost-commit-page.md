# One lost page erased a commit

Found by an independent test of the store (model-labelled). With the first 4 KiB of a last commit zeroed, an acknowledged write read as old data on both servers.

- **Cause:** The header and its parity shared a page, and an invalid header ends the log.
- **Fix:** Every commit ends with a trailer that rebuilds any one page of its header and records. Recovery also looks for it behind a seal, which a lost write of the first page leaves in place. Earlier releases skip it by the next offset.
- **Test:** `LostPageTest`, `EarlierReleaseLogTest`
- **Cost:** 4 KiB more per commit; the effect on speed was not measured. Commits of earlier releases stay unprotected.
  The larger commits put a throttled device just under the threshold of the latency probe, which now waits for the commit in progress, as a client's write does.
