# ROUTE-3: restart after replacement

Found by an independent test of deployment (model-labelled).

- **Symptom and cause:** A restarted agent served nothing. Forwarders took its file's indexes for the map's, and no step gave it new server addresses.
- **Fix:** Relays use names, and `config generate` prints the step. Keeping addresses in the state file was rejected: a host that is down needs the step anyway.
- **Test:** `ServerLists.ARedirectedHostRestartsAfterTheOriginalServersWereReplaced`, `ClusterEdits.SeveralAtOnceGiveAllStepsInOrder`.
- **Cost:** One more step for the operator.
