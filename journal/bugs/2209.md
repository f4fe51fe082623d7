# 2209: A record is fixed although only a setting parts it from one partner

**Found by.** The tester of histories.

**How it showed.** A stricter threshold parted A from the confirmed B and C. When C was corrected, B was listed as fixed, with A as its partner.

**Cause.** Only the end of a record's last match was weighed. The same happened if the setting left each record a partner, if the verdict outlasted the setting, if A's office had retired, and if C was erased.

**Fix.** While the terms may hide a pair of a confirmed cluster, each loss of a last match is put to the offices. A record is fixed once each of its pairs fails the last rules that had it. Beside a partner whose office has gone, it must have changed itself.

**Cost.** The leader looks at such clusters in every run, and asks their offices for tokens when a record loses its last match. Such a record is in no list until they answer, and after an erasure until the next run.

**Test.** Five cases of `ShrunkClustersTest` failed before the fix. `FindingsTest.recordsThatWerePartedAndThenReopenedCanStillBeFixed` asserted this very bug. It now keeps its expectation for a partner that is deleted too, and has the right one for a partner that stays.

Status: fixed
