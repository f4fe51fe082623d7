# 2841. Voters whose disks go back to before the upgrade serve an old run

**Found by** the tester of recovery, with real processes.

**How it showed.** The voters' snapshots from cluster version 3 were put back. They served run 1 in place of run 2 until an operator made a run. With one hub down, a revoked credential also worked again everywhere, and no run completed.

**Cause.** Below cluster version 4, a start raises no doubt, and the log takes in no former roster. The version rose again only once every member had checked in.

**Fix.**

- A member that has had cluster version 4 says so when it meets a lower one. The voters then log that release for all members that do not vote, by an entry that every release applies alike. Voters must still check in themselves, since their programs may have gone back too.
- The first former roster that proves a loss raises the doubt, if the log was upgraded and has never had one.

**Weighed.** A doubt at the end of every upgrade would need every office to answer, so one that stopped just then would close `latest`.

**Tried and failed.** At first any log without a doubt got one. After a founding as new, that asked twice for the list of offices, which `ForgottenOfficesTest` showed.

**Second fix.** A log below cluster version 5 cannot be put in doubt, since earlier releases apply it too. So each voter holds back its own answers after a start (`UpgradeCheck`), until most voters have run on, or more than half of the members show neither a mark nor a newer roster. See [witnesses of the run log](../witnessing-the-run-log.md).

**What remains.** Voters whose program went back with their disks know nothing of this. They are put back on an earlier release, which the members tell them.

**Cost.** During an upgrade, a restart of most voters needs a member on the earlier release, or more than half of those that do not vote.

**Test.** In `BackBeforeUpgradeTest`, `aRevokedCredentialStaysSoWhileAHubIsAway` and `noLatestRunIsNamedOnceAMemberHasShownTheLoss` failed before the first fix, and `norBeforeThat` before the second. `anUpgradeAloneRaisesNoDoubt` is the control.

Status: fixed
