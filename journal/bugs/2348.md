# 2348. Voters that go back are not always asked for the list of offices

**Found by** the tester of the voters' fixes, by reading.

**How it shows.** An only voter is trusted with a log that is too short, and completes runs without `office confirm`. By the code, so do voters whose disks and mirrors all went back, even if offices show lost runs.
If the lost entries joined an office that is down, and no other member remembers it, those runs lack it.

**Cause.** The fix of [2345](2345.md) rests on an epoch that the voters begin knowing of a loss. An only voter begins none, and the others learn of theirs later, if at all.

**What is needed.** The only voter must note the trust durably, and log the doubt before it serves. Lost runs should raise it too. No fix was tried.

**Test.** `ForgottenOfficesTest.norDoesAnOnlyVoterThatIsTrustedWithAShortLog` is expected to fail. It shows the missing question, and not a missing office.

Status: open
