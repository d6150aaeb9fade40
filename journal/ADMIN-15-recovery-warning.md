# ADMIN-15: no admission warning from a recovery

Found by an independent test of the operator's tools (model-labelled).

- **Symptom and cause:** `disk recover` bypassed the code that warns of a reservation that the loss of a machine would break.
- **Fix:** It uses that code, and the command prints the warning.
- **Test:** `Admission.WarnsOfAReservationThatDoesNotFitAfterTheLossOfAMachine`.
- **Cost:** None known.
