# 2144: A silent office delays every 16 drafts anew

**Found by.** A tester of 46065827. A call of 100 drafts took 24 s, and a file of 300 took 91 s.

**Cause.** `Asker` works on 16 drafts at a time. `Verification` calls the office for each, even when `BriefCalls` has noted it as absent.

**Fix.** `BriefCalls` remembers a peer that has just been silent. Further calls ping it and wait 200 ms. The ping runs on, so a distant peer that is back is heard too.

**Cost.** A silent peer still delays each 16 drafts by 200 ms.

**Test.** `StrainedChecksTest.aCallWaitsOnlyOnceForASilentOffice`, which failed before. It now also demands whole answers once the office is back.

Status: fixed
