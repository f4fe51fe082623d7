# 3107. One absent office spoilt every check

**Found by** a tester's script, `national_one_absent_office_spoils_every_check`.

**How it showed.** After a night without one office, every check at every office exited 5, even for a record like no other.

**Cause.** Checks move on to the interim result's run. A holder searched only the offices that it had whole for that very run, although it had the absent one as of an earlier run.

**Fix.** A probe names the result's frontier, and the holder searches each office as of its own run. An office that has missed an amendment gets a probe under the order that it signed. The answer names those offices' cutoffs.

**What else was considered.** Sending the frontier with each probe would take kilobytes at 500 absent offices, so the probe has its digest, and a holder fetches it once. Letting each holder choose its newest run would give an answer with no one cutoff.

**Cost.** 8 bytes a probe while an office is behind, and a further probe for each order that absent offices stand at.

**Test.** `CheckTest.soAfterNightsWithoutItUnderAmendments`. The recorded histories now hold an answer to the cutoffs that it names, where they used to excuse those offices.

Status: fixed
