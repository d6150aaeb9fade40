# A resent NBD write replaced a later one

Found by an independent test of admitted losses (model-labelled).

Only vhost-user ordered overlapping writes. `frontend::RequestOrder` now does so for both front ends. The checkers treated a
resend as a new write; they now merge the attempts that the simulator's and the audit's clients link.
Test: `RequestOrder.ResentWriteDoesNotReplaceALaterWrite`. Cost: overlapping writes of a connection run one at a time.

A first version also ordered a connection's reads. Five simulator tests failed, mostly of limits and reports; the
meters do not see requests that wait in the front end. So, by reasoning, a client that reads a write in flight and later
resends overlapping writes in another order can still see it twice. `flowdisk-load` does not link its resends.
