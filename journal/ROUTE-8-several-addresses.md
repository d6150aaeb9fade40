# ROUTE-8: a name's first address hid the others

- **Found by:** an independent test that followed public bug reports (model-labelled).
- **Symptom:** The servers' names got IPv6 addresses, which a firewall dropped. After its restart the agent never connected, and I/O stalled for good.
- **Cause:** A connection tried the next address only after an error. Every caller replaced it after 2 to 4 s, long before the kernel gave up, and began again at the first address.
- **Fix:** `OutgoingConnection` starts the next address beside the earlier ones after 100 ms, the least that RFC 8305 recommends, because a route is silent after 200 ms.
  The next connection starts at the address that worked, or after the one whose handshake failed or was abandoned. That covers every link between nodes.
- **The other half:** A listener bound only the first address of its name. A server that restarted in the same set-up would have listened only behind the firewall. It now binds every local address.
- **Tests:** `MultipleAddressesTest`. The finder's script completes its write at once.
- **Not changed:** libcurl has its own attempts for etcd and the REST API. The REST API and the etcd members' document server still listen on the first address only.
