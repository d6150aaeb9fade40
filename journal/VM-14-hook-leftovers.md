# The hook left an attachment or a claim

Found by an independent test of guests (model-labelled).

`release` tried once, while a restarted agent still expected its client; it now retries for up to 30 s. A domain now takes over the
claim of one that has unplugged the disk. There is no project test yet.
