# The cost of TLS

## Problem

TLS added 15 us to an 8 KiB read of 24 us. OpenSSL 3.0, which Debian 12 has, does not use the vector AES instructions. It also looks up
several parameters by name for each record.

## Options

| Option | Outcome |
| --- | --- |
| Kernel TLS | Not tried: the test machines' kernels lack `CONFIG_TLS`. |
| Another TLS library | Not tried. It would replace the handshake, revocation and renewal code for the same cipher instructions at best. |
| intel-ipsec-mb under a record layer of our own | Rejected earlier (`data-path-speed.md`). |
| intel-ipsec-mb as an OpenSSL provider | Kept. OpenSSL keeps the handshake, keys, nonces and records, and the wire format is unchanged. |

The provider has its own library context. In the default one, the etcd client's TLS 1.2 could have selected it. It refuses every
order of calls but that of a TLS 1.3 record. The unit tests run it against OpenSSL's cipher in both directions.

On a busy machine with AVX-512, two clusters ran at the same time, over vhost-user-blk. Single runs:

| | OpenSSL's cipher | The provider |
| --- | --- | --- |
| share of the cipher libraries in a host's profile; in a server's | 13.8%; 14.0% | 6.3%; 5.9% |
| host's CPU per 8 KiB read, us | 26.2, 27.6 | 21.5, 20.6 |
| servers' | 28.8, 30.8 | 29.5, 30.0 |
| CPU per 1 MiB read: host; servers | 2,075; 2,596 | 1,198; 2,217 |

**The gain needs AVX-512.** Version 1.3 of the library has no 256-bit vector AES code. On the idle machines, which had AVX2 only, the cipher
stayed at 17 to 18% of both profiles, or about 2.5 us per 8 KiB.

## Copies

A received byte was copied from the socket, into OpenSSL, out of it, into its frame's buffer, and to the guest. The batch of plaintext had up to 256 KiB, so the
fourth copy missed the cache. The decoder now takes each record as soon as it is decrypted. Without I/O threads, medians of six interleaved runs, in us:

| | 8 KiB read: host; servers | 1 MiB read |
| --- | --- | --- |
| whole batches | 15.2; 18.5 | 1,244; 1,665 |
| each record | 14.5; 18.6 | 1,091; 1,472 |

The ranges of the rates overlap, and the servers' difference at 1 MiB cannot come from this change, so the gain is at most 4 and 12%.

Not built, by estimate: decrypting straight into the frame's buffer would save one cached copy, about 1% of a read. Letting OpenSSL read
the socket would save another, but needs a large buffer for each connection or a system call for each record.
