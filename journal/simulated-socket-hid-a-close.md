# The simulated Unix socket hid its peer's close

- **Found by:** the NBD fuzzer under the sanitizers, with the input `6b 86 2e`.
- **Symptom:** One connection remained for good after its peer had closed.
- **Cause:** The simulated socket reported no close behind unread data while reading was disabled, even with unsent bytes. The real one reports it.
- **Fix:** The simulated send fails too. The product and the fuzzer's check are unchanged.
- **Test:** `fuzz.nbd.close_behind_unread_data`.
