# 21. An office that is retired while its link is down goes on taking writes

**Found by** the tester of access.

**How it showed.** It acknowledged every write after the link was back, though its own roster lacked it.

**Cause.** As in [20](20.md). A retired node that restarted without a link was ready again, too.

**Fix.** That of 20. The saved roster also closes the gate, and an outsider obeys none of the cluster's credentials, since it hears of no revocation. `office retire` says when the office could not be told.

**Cost.** As in 20.

**Test.** `OutsidersTest.anOfficeThatMissedItsRetirementStopsTakingWritesAndIsNamed`, not run against the old code. `access_retired_office_takes_writes` exits 0.

Status: fixed
