# 2209: A record is fixed although only a setting parts it from one partner

**Found by.** The tester of histories.

**How it showed.** A stricter threshold parted A from the confirmed B and C. When C was corrected, B was listed as fixed, with A as its partner.

**Cause.** What settings have parted is kept by record and not by pair, so only the end of B's last match is weighed.

**Fix.** None yet. It needs the offices to compare under the confirmed settings whenever a record of such a cluster loses its last match.

**Cost.** None.

**Test.** `ShrunkClustersTest.aRecordIsNotFixedWhileOnlyASettingPartsItFromOnePartner`, marked as expected to fail.

Status: open
