# 2202: The upgrade from 46065827 drops links

**Found by.** The tester of upgrades.

**How it showed.** Links and withdrawals since the last run were gone from each upgraded voter. No release had this.

**Cause.** The fix of [2099](2099.md) read the missing condition of an old entry as version 0, and so refused it on replay.

**Fix.** An entry without a condition applies as it always did.

**Cost.** None.

**Test.** `UpgradedAnswersTest.aLinkOfTheThirdVersionHasNoCondition`.

Status: fixed
