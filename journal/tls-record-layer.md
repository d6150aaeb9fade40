# Our own TLS record layer on intel-ipsec-mb

## Problem

1 MiB reads reached 0.43 of Ceph's rate, and writes 0.64. In a profile of those jobs, OpenSSL took 28 to 31% of an agent's time and 22 to 28% of a server's. Copies took 10 to 12% of the agent's.
[Earlier work](agent-speed.md#tls-libraries) had compared whole TLS libraries, and found no better one in Debian 12.

- OpenSSL 3.0 has no AES-GCM for the vector AES instructions.
- A sent byte was copied three times before the socket: into one record, into OpenSSL's buffer, and out through our BIO. A received one was copied into OpenSSL and out again.
- Each record allocated a buffer (`SSL_MODE_RELEASE_BUFFERS`), and both directions of a connection shared one lock.

## Options

AES-128-GCM alone in us, the best of 200 blocks on a busy Zen 5 machine:

| Library | 128 B | 8 KiB | 16 KiB |
| --- | --- | --- | --- |
| OpenSSL 3.0, EVP | 0.20 | 1.69 | 3.24 |
| libgcrypt 1.10 | 0.08 | 1.48 | 2.95 |
| intel-ipsec-mb 1.3, restricted to AVX2 as on Zen 3 | 0.04 | 1.53 | 3.05 |
| **intel-ipsec-mb 1.3, AVX-512** | 0.03 | 0.36 | 0.70 |
| the same, gathered from three unaligned parts | 0.07 | 0.40 | 0.73 |

| Design | Verdict |
| --- | --- |
| an OpenSSL provider around intel-ipsec-mb | Not built. It keeps the copies, the allocation and the lock, so it would gain almost nothing without AVX-512. |
| kernel TLS | The test kernel lacks it. |
| our own cipher with 256-bit vector AES, for Zen 3 | Not built: we do not write cryptographic primitives. |
| **OpenSSL's handshake, then our own records** (88a71759) | Kept. This is the division that kernel TLS makes. |

The records are those of RFC 8446, section 5, so a node of 0.2.1 sees no difference. The handshake, the certificates and the key derivation stay in OpenSSL.
Its key log callback gives the traffic secrets, and its message callback the number of records that it has used them for. Its session is then freed.
A record is encrypted from the send queue's buffers into the batch. A received one reaches the frame decoder only after its tag is verified, which costs one copy in the cache.

## Result

953cf9a1 against this change alone, on an idle Zen 3 machine, where **the cipher itself is hardly faster.** The cluster and jobs are those of `./run benchmark`, in three alternating runs of 1.5 s without verification.

| Job | Before | After | Median CPU us of agents and servers, before | After |
| --- | --- | --- | --- | --- |
| 1 MiB reads/s | 2,413 (2,397-2,462) | 2,847 (2,815-2,937) | 4,430 | 3,630 |
| 1 MiB writes/s | 1,183 (1,135-1,202) | 1,367 (1,251-1,422) | 8,570 | 7,000 |
| 8 KiB reads/s | 162,900 (162,200-167,000) | 172,400 (164,800-180,900) | 51 | 42 |
| 8 KiB writes/s | 78,600 (78,400-81,200) | 88,100 (81,300-91,000) | 112 | 93 |
| 16,000 paced reads/s, p50 in us | 412 (391-436) | 346 (326-362) | 149 | 131 |
| read at depth 1, p50 in us | 251 (249-281) | 210 (210-232) | 219 | 183 |

On the busy Zen 5 machine, in one run each, an agent's time per 1 MiB read fell from 1,270 to 820 us, and per write from 2,570 to 1,750.

**A wrong guess:** the change was made for large requests, but the light load gained as much. The likely cause is that OpenSSL's long code path is not cached after a sleep.
That is as much as light-load latency had lost against 0.2.1. The cause of that loss was not found.

## Price

We now maintain about 350 lines that frame encrypted records, and x86-64 has a new dependency. Other processors, and those without AES-NI, use OpenSSL's cipher in the same record layer.
It refuses what no node sends: session tickets, a certificate request after the handshake, and a KeyUpdate that is split across records.

- `tls_stream_test.cc` runs it against an OpenSSL session, as client and as server, with key updates from both ends, padding, and a flipped bit in each byte of a record. It also checks the two ciphers against each other.
- `tls_fuzzer` ran 113,000 inputs under ASan and UBSan. Its only find was a `memmove` of no bytes from a null pointer, which the test's own decoder had returned.
