# 3108. `audit` waited for an absent office at each voter, and then checked nothing

**Found by** a tester's script, `national_audit_waits_far_beyond_three_minutes`.

**How it showed.** With one office off, `audit` failed after 9 minutes with three voters, and 17 with five.

**Cause.** An audit needed every office. Its failure looked like that of a voter, so the command began again at the next one.

**Fix.** The command asks for a partial audit, which leaves out an office that is silent for 30 seconds, has retired or has lost the cutoff. It compares the others, names those that it left out, and exits 5 if all else agrees.
Callers of the API must ask for that, since they take an agreeing report for a whole one.

**Test.** `AuditsTest.aPartialAuditNamesItAndStillFindsWhatIsWrongAmongTheOthers`.

Status: fixed
