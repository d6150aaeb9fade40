# VM-70: after a pause, a read returned a later write of its queue

- **Found by:** an independent test of vhost-user and migrations, on processes (model-labelled).
- **Symptom:** A slow read returns to its ring at a stop, with an overlapping write behind it. After the start it returns that write's data, although every server answers.
- **Cause:** The repetition [waits for its original](VM-53-returned-requests.md) outside the device's order, so the write reached the backend first.
- **Fix:** It waits in that order, and leaves it if the original has stalled or stalls later.
- **Cost:** The write also waits for the repetition.
- **Test:** `ReturnedRead.*` and `write_passes_returned_read.py`.
