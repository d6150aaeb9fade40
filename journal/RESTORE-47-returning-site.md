# RESTORE-47: A lost site that booted again wrote into the recovered pool

- **Found by:** an independent test of the admitted faults on processes (model-labelled).
- **Symptom:** The pool copied 33 to 45 of 48 writes of a fenced VM into its successor's disk. A forced attachment at the lost site replaced all 48 writes of a running
  client. A restarted server of the remaining site did not rejoin.
- **Cause:** The restore did not record `--lost-server`, so those stores rejoined and offered their writes as rolled-back ones. The lost site's tokens are valid, and its
  attach epochs exceed those of the restored owners. A server never left an etcd endpoint with an older map.
- **Fix:**
  - The restored map has each lost server down, with `minimum_saved_epoch`. A store whose saved map is older never joins, and its process exits. A blank device joins as before.
    An added server gets that field too, for a store that only the lost site's map knew.
  - After every restore, each owner that the remaining servers confirm gets an attach epoch above the restore's, also while groups are unavailable.
  - The old etcd is [outdated](RESTORE-48-outdated-etcd.md) for the remaining nodes. They read no purge from it, and mark it, so that its manager stops.
- **Options that failed:**
  - Abandoning the lost servers in the restore, by reasoning: it needs two remaining servers, and breaks the documented drain and the return with a blank device.
  - The first item alone: all three original cases held, but in `takeover` the lost site's host still fenced the running client.
  - Renewing only after the loss of two servers, and only once scans covered every group. A second tester's site with one server, none, or both copies of some groups
    still took a running disk (`lost_site_takes_running_disk.py`): it needs no store to sign a token, and a restore cannot tell whether the old etcd will return.
  - Leaving that epoch to pass for a takeover on the host. The disk then waited for the leases and for every group, so for good beside an unavailable one, and its logged writes
    would not have been replayed. `Attachment.renewed_attach_epoch` now names the renewed epoch.
  - Servers refusing an attach epoch between their fence and the restore's, by reasoning: a server that was down or is new has no current fence, and would refuse the real owner.
- **Tests:** `LostStore.ReturnsOnlyBlank`, `LostSiteOfAnySize.TakesNoDiskFromItsConfirmedOwner`, `LostSiteWithTwoDomains.*`,
  `RestoredOwner.*` and `WriteReplay.SurvivesTheNewAttachEpochOfAMetadataRestore`.
- **Cost:** A server that was wrongly declared lost cannot return with its data. After each restore, each attached disk opens a new session once, on a host of 0.3.0 [only after its upgrade](RESTORE-59-renewal-of-an-old-agent.md). No format change for 0.3.0.

## Before the owner is confirmed: an attempt that was undone

The renewal left open the time until the first leader, a disk whose owner is down or runs 0.3.0, and a detached disk. The simulator showed the first, the second without 0.3.0, and the last.

- **Attempt** (cea1255d and 1418a3ae): An attach epoch from before the restore replaces no session that the servers know as unrevoked.
  - A server with the restored map answers such an open with `RETRY_LATER`. Unlike the refusal above, that is harmless on a server with an old fence, which goes on once it has copied the fences or read a revocation.
  - The manager ignores such an attachment if no server has a session of it. A forced attachment waits for the servers' revocation, so this one never succeeded in the restored history.
    An inventory with an epoch that nobody knows waits for the servers' reports, up to 3 s after the latest one.
  - After the scans, the manager revokes all earlier epochs of a detached disk of which no server has a later session.
- **Failed:** Raising the detached disk's `attach_epoch` instead, which changed what `disk show` prints after a restore (`RecoversLaterAttachmentsFromTheHosts*`).
- **Cost:** One revocation for each detached disk and restore. An attachment from just before the loss, whose host had reached no server, can end instead of being recovered.
  One that had reached only some waits for a manager. Two lookups for each open of an epoch from before a restore.
- **Why it was undone:** A model-labelled test of the change showed that a forced attachment also succeeds while all servers are down. After a restore, the manager then ignored that attachment, and the fenced VM wrote again
  (`restore_undoes_attachment_during_server_outage.py`, 2 of 2 runs). The report of one outdated server also ended a running client's export (`restore_trusts_report_of_outdated_server.py`, 4 of 11).
  Both need only an outage and the documented restore, while the old bug needs a lost site that starts again. The revocation of detached disks rests on the same assumption, and went too.

## What stays open

A host of the lost site keeps a disk that it has attached there, until a manager has confirmed the owner. That is for good if the owner is down or runs 0.3.0, or the disk is detached; by reading, also if it is migrating.
The expected failures are `LostSite.TakesNoDiskBeforeTheFirstManagerLeads`, `TakesNoDiskWhoseOwnerIsDown` and `TakesNoDetachedDisk`.
To the servers, that attachment looks like one from just before the loss, which a restore must recover. A further attempt needs evidence of the site, such as the hosts that the operator declares lost.
A VM that the operator has not moved away also continues without the writes that its own site acknowledged.
