# VM-4: a crashed client's write appeared late

Found by an independent test of the agent (model-labelled).

- **Symptom and cause:** Two reads of the next client differed, because the first overtook a write of the crashed client.
- **Fix:** A read waits for the earlier overlapping writes of other connections.
- **Test:** `RequestOrder.ReadDoesNotOvertakeTheWriteOfACrashedClient`.
- **Cost:** A backup's read waits for a guest's overlapping write or trim.
