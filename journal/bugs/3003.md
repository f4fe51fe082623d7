# 3003. A rollback forgot a save of the same text

**Found by** a tester of 0.6.0, with real processes.

**How it showed.** A job read the office's mark, a clerk saved a record as it stood, and the office went back to before that. The job's conditional write then replaced the record.

**Cause.** Such a save takes no sequence number ([2207](2207.md)), so the witnesses never heard of it.

**Fix.** From cluster version 5 the witnessed position [counts them](../an-office-catches-up.md#saves-of-the-same-text). An office that lacks some refuses every write whose condition is older.

**Test.** `CatchingUpTest.oneThatGoesBackPastASaveOfTheSameTextLearnsOfIt` and `ConditionalWriteTest.aSaveOfTheSameTextThatARollbackHasLostStopsThemToo`.

Status: fixed
