# 2530. If every office voted, nobody checked for lost runs

**Found by** reading the fix of [2210](2210.md), and shown with real nodes in one JVM.

**How it showed.** Three offices that all vote got their old `run-log` folders back, and lost their mirrors' notes of them. They gave an old run as the latest, though each remembered its cutoff for a later one.

**Cause.** Only offices that do not vote were asked, and an empty round counted as an answer.

**Fix.** All offices are asked.

**Cost.** None beyond that of 2210.

**Test.** `ShortLogsTest.norIfEveryOfficeVotesAndOnlyTheirLogsWentBack` failed before.

Status: fixed
