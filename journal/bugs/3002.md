# 3002. An office on old disks served old and erased text

**Found by** a tester of 0.6.0, with real processes.

**How it showed.** An office went back to a snapshot, and started while its link was down. After 30 s it served a record's old text, an erased record, and 404 for a saved one.

**Cause.** An office that no voter had answered took its records for whole. One that the voters had answered served reads whatever its witnesses had said, and so did its backup: [3711](3711.md).

**Fix.** A read waits for [complete evidence](../an-office-catches-up.md#reads-wait-for-complete-evidence), or for an admin's trust. That covers records, digests, the position, conditional writes, sources, checks, searches, trials and suggestions.

**Cost.** An office that starts cut off serves nothing until `voter trust`, unless the cluster has no witnesses.

**Test.** `CatchingUpTest`. Older tests that let an office go on after a start without voters now trust it first: in `OfficeFaultsTest`, `UnconfirmedWritesTest`, `LodgedPositionsTest` and `ClonedOfficeTest`. `AbsentNodeTest` expects its refusal.

Status: fixed
