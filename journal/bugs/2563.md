# 2563. A loss goes unseen if the witnesses go back with their office

**Found by** the review of 46065827, with real processes.

**How it shows.** In a cluster with one voter, that is an office's only witness. Both are put back to a snapshot. The writes since are gone, and the next run is complete.

**Cause.** No node that is left has heard of those writes. If the office and all that heard go back, every disk is as after a plain restart at the time of the snapshot. So no protocol can tell the two apart.

**Considered, and not built.** More witnesses only raise the number of nodes that must go back, and `settings --witnesses` does that. Two as the default among three members would let any absence stop the others' writes.
The witness could pass positions on in the background. That would narrow the hole to seconds where a third node survives, and not close it.

**Fix.** The client that was acknowledged has heard. It keeps a [receipt](../an-office-catches-up.md#receipts), and an office that lacks one stops. Until one is presented the argument above holds, so that is in the manual's fault model.

**Test.** `OfficeReceiptsTest.aLossShowsAlthoughTheOnlyWitnessWentBackToo`. It replaces a test without a client, which nothing could pass.

Status: fixed
