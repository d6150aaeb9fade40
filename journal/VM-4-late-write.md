# A crashed client's write appeared late

Found by an independent test of the agent (model-labelled).

A read of the next connection overtook the write. A read now waits for the earlier overlapping writes of other connections.
Test: `RequestOrder.ReadDoesNotOvertakeTheWriteOfACrashedClient`. Cost: a backup's read waits for a guest's overlapping trim.
