# ROUTE-5: dead relay network

Found by an independent test of replication (model-labelled).

- **Symptom and cause:** Redirected hosts stalled for 11 to 19 s. Each attempt drew the relay's network at random.
- **Fix:** Attempts alternate, and a forwarding server is reached on a path that answers.
- **Test:** `PartialRoute.ARelayUsesTheOtherNetworkInItsSecondAttempt`, which failed at 5 of 6 seeds.
- **Cost:** None known.
