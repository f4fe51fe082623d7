# 620. One failed disk takes a hub's audit trail

**How it showed.** On a cluster whose voters were hubs, one hub's disk was replaced. Runs went on and were exact, but both copies of its trail had gone with that disk. Neither `config check` nor `status` had warned of it.

**Cause.** A hub has no records, so it was taken to need no mirror, and by default kept its "second" copy in a folder within `data`. But the trail is also data that no other node has.
Voters answer the calls of admins and auditors, so in a cluster with hubs most of it lies on them.

**Fix.** A hub has a `mirror` as an office does: it is required, `enrol` and `cluster up` give it the same default, and `config check` and `status` name one that shares the disk.

**Not chosen.** Copying the trail to another hub would also survive the loss of the machine, but offices do not have that either, and each noted call would wait for a second node.

**Cost.** A small second disk for each hub.

**Test.** `LocalPlanTest.aHubsMirrorOutlastsItsDataFolder`, `ConfigTest`, and the status in `HubsTest`. The simulation could not see it, since its hubs always had a mirror of their own.

Status: fixed
