# LIMIT-3: a policy change that a silent host misses

Found by an independent test of rates (model-labelled).

- **Symptom and cause:** The other disks got 1 byte/s. The silent host's share of the old total was subtracted from the new one.
- **Fix:** A change gives each share the same part of the new total, and the others divide the rest without a confirmation. The sum stays within
  the old total until the host returns. The record has a new optional field, `is_share_rescaled`.
- **Test:** `AggregatedPolicy.KeepsServingAfterAChangeThatASilentHostMisses`.
- **Cost:** The shares follow demand one step later after a change.
