# ADMIN-17: two spellings of a failure domain

Found by an independent test of the operator's tools (model-labelled).

- **Symptom and cause:** `"rack-a "` or `"Rack-a"` beside `"rack-a"` put both copies into one rack at health `ok`. Placement compared bytes.
- **Fix:** Placement ignores the case and surrounding white space. Unlike a refusal in the cluster file, that also covers existing pools and the API.
- **Test:** `Colocation.IgnoresTheCaseAndTheSurroundingSpacesOfADomain`.
- **Cost:** Such a pool moves copies after the upgrade.
