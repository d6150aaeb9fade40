# ROUTE-6: silent name server

Found by an independent test of deployment (model-labelled).

- **Symptom and cause:** One silent name server prevented every connection. Lookups ran in turn, and each was dropped with its attempt.
- **Fix:** One cache per process serves the latest answer, to libcurl too, and refreshes it in the background.
- **Test:** The two scripts in `tests/reproductions`.
- **Cost:** The first attempt after a name changes uses the old address.
