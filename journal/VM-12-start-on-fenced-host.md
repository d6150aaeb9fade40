# A start hung on a rebooted, fenced host

Found by an independent test of guests (model-labelled).

The agent listed a restored export as usable before the servers had answered. The hook now waits up to 30 s for that answer, and
then needs a manager. There is no project test yet.
