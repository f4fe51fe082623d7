# 2203: Voters of two releases differ on links

**Found by.** The tester of upgrades.

**How it showed.** During an upgrade, a voter of 46065827 applied a link that the others refused. No release had this.

**Cause.** The condition of [2099](2099.md) did not wait for a cluster version.

**Fix.** It is sent only from cluster version 4 on.

**Cost.** Until the last node is upgraded, two first links can still race as in 2099.

**Test.** `UpgradedAnswersTest.aLinkOfTheThirdVersionHasNoCondition`.

Status: fixed
