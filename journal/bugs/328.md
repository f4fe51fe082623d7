# 328. `voter restore` forgot the positions that offices had lodged with the emptied voters

**Found by** a lead from reading the code, and shown with real nodes in one JVM.

**How it showed.** An office wrote between the voters' empty start and the restore, and both of its disks went back. After the restore it was ready, without that write.

**Cause.** The backup's positions replaced the new log's. The offices were asked for theirs again only after 20 s, and one that was down could not answer.

**Fix.** The log keeps a later position beside the backup's until the office's next cutoff. Check-ins, cutoffs and `accept-loss` go by both. The leader sends the roster at once, and rests only after a failure.

**Tried or considered.** Either position alone hides a loss: the later one passes an office that went back to before the backup and has written on since.

**Cost.** One more position for each such office, until a run. A revocation's roster may be sent twice, by the voter that took it and by the leader. It needs every node upgraded. What no surviving log has heard of is still lost unseen, if the office goes back before it has lodged it again.

**Test.** `RestoredPositionsTest.theLossOfAWriteThatOnlyTheNewLogKnew…` and `RosterDeliveryTest.aLeaderDoesNotRestBeforeItsFirstTry` failed before the fix. The test after the first holds the other position to its job. There is no script.

Status: fixed
