# 2144: A silent office delays every 16 drafts anew

**Found by.** A tester of 46065827. A call of 100 drafts took 24 s, and a file of 300 took 91 s.

**Cause.** `Asker` works on 16 drafts at a time. `Verification` calls the office for each, even when `BriefCalls` has noted it as absent.

**Fix.** None tried. Merely skipping absent offices would leave one out of answers after it is back.

**Test.** `StrainedChecksTest.aCallWaitsOnlyOnceForASilentOffice`, expected to fail. It counts the calls that wait, and times nothing.

Status: open
