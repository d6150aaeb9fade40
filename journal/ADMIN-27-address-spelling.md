# ADMIN-27: a second spelling of a server's address

Found by reading the code (model-labelled).

- **Symptom and cause:** `POST` and `PUT /v1/servers` compared addresses as text, so `host:07400` passed as different from another server's `host:7400`.
- **Fix:** A port with a leading zero, a sign or a space is refused, and the comparison ignores case. Two names of one machine still pass.
- **Test:** `ServerAddresses.AnotherSpellingOfAPeersAddressIsRefused`.
- **Cost:** None known.
