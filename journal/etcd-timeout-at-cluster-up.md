# One slow etcd request failed `cluster up`

A full test run on another machine failed once, in the set-up of an upgrade test: `cluster up` of release 0.2.1 ended with "the pool has not recorded the new names", after an etcd request had taken over 500 ms beside 15 other clusters.

The catalog's writes repeat a request whose outcome is unknown. The list of revoked keys and known names was the only write of the API that did not, although it is a merge and so idempotent. Today's program had the same fault.
It now makes four attempts, which is how long the etcd client keeps doubling its timeout. `Revocations.AreStoredAlthoughOneEtcdRequestTimesOut` fails without that.

The release cannot change, so the tests' set-up does for it what its message tells a user: it runs `config generate` again. Any other failure, and any failure of today's program, still fails the test.
Moving the tests' etcd to memory was rejected, because it would have hidden the fault.
