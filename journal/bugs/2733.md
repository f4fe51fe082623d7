# 2733. One own, one foreign and one empty log need an operator

**Found by** a tester of the known issues, with real processes.

**How it showed.** Just after a founding, one of three voters had no entry yet, and another came back with the log of an earlier cluster. The foreign log was set aside, but the voters then waited for `voter trust`. In 46065827 they went on by themselves.

**Cause.** One log of three is left, and voters that have lost most logs serve nothing until they are trusted.

**Why it is not fixed.** A voter that never had an entry looks just like one that lost its disks. That one and the second may have committed entries which the third lacks. Going on would then serve an older run, and lose verdicts unseen.
A mark of having had entries would be lost with those disks, so its absence proves nothing.

**Way out.** `voter trust` on each voter, and then `office confirm`. Nothing is lost.

**Test.** `DivergedLogTest.andNoTrustIsNeededIfTheEmptyOneNeverHadAnEntry` is expected to fail. `aForeignLogBesideOneOwnAndOneEmptyIsSetAside` has the trust.

Status: open
