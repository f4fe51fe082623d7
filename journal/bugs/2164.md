# 2164: A limited auditor reads other offices' ended entities

**Found by.** A tester of 46065827.

**How it showed.** An auditor of one office learnt that a foreign entity had ended, and what it had been merged into.

**Cause.** An ended entity was shown before the caller's offices were looked at, and has no records to go by.

**Fix.** It is shown only if a kept change of it names a record of theirs.

**Cost.** Once the feed has dropped those changes, their own ended entity gets 403 too.

**Test.** `EntityApiTest.aLimitedAuditorLearnsOnlyOfTheEndOfTheirOwnEntities`.

Status: fixed
