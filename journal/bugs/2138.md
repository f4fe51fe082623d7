# 2138: Between runs, no warning tells of a lost copy

**Found by.** A tester of 46065827.

**How it showed.** A standby was destroyed and retired, and `status` showed no warning. Retiring the head as well then made the offices send everything again.

**Cause.** `CopyService` takes a copy for current if the last transfer to it worked, and makes no transfer between runs.

**Fix.** None tried yet. The leader should derive the warning from the copies that the hubs report.

**Test.** `StandbysTest.aHeadWarnsOfACopyThatIsLostBetweenRuns` is marked as expected to fail. It reads the head's warnings, from which `status` takes them today.

Status: open
