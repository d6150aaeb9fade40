# ACCESS-4: one frame took 1.2 GiB on a server

Found by a test of the guards on 0.3.0 (model-labelled): `guards/viewer_frame_gets_server_evicted.py`.

- **Symptom:** A `ClientMessage` of 16 MiB with 8 million empty `LedgerDraw`s stopped a server's loop for 1.5 s, and the server was evicted. A viewer's key sufficed. A host's key did the same to the leading manager.
- **Cause:** The frame limit bounds the encoded size, but an empty element of 2 bytes becomes an object of about 150. The server also parsed before it looked at the role.
- **Fix:** `parse_within_budget` walks a body of over 64 KiB with the message's descriptor, adds up the objects' sizes, and refuses it above 64 MiB. Servers, forwarders and the manager parse every message of a host through it.
  A server closes the connection of a viewer, hook or provisioner when it accepts it.
- **Rejected, not built:** A smaller body limit for hosts: an honest inventory can fill a frame, and 4 MiB would still give 300 MiB. An arena with a budget: protobuf's arenas cannot fail an allocation.
  A limit on the ratio of the two sizes: padding defeats it.
- **Cost:** A second pass over bodies above 64 KiB. No format changes. An inventory that fills a frame is still accepted.
- **Remains:** A host can still spend a server's CPU time with many valid messages, as with many requests. That was not measured.

Tests: `ParseBudget.*`, `test_message_with_too_many_elements_is_refused` and `test_server_closes_the_connection_of_a_viewer`.
