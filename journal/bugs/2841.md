# 2841. Voters whose disks go back to before the upgrade serve an old run

**Found by** the tester of recovery, with real processes.

**How it showed.** The voters' snapshots from cluster version 3 were put back. They served run 1 in place of run 2 until an operator made a run. With one hub down, a revoked credential also worked again everywhere, and no run completed.

**Cause.** Below cluster version 4, a start raises no doubt, and the log takes in no former roster. The version rose again only once every member had checked in.

**Fix.**

- A member that has had cluster version 4 says so when it meets a lower one. The voters then log that release for all members that do not vote, by an entry that every release applies alike. Voters must still check in themselves, since their programs may have gone back too.
- The first former roster that proves a loss raises the doubt, if the log was upgraded and has never had one.

**Weighed.** A doubt at the end of every upgrade would need every office to answer, so one that stopped just then would close `latest`.

**Tried and failed.** At first any log without a doubt got one. After a founding as new, that asked twice for the list of offices, which `ForgottenOfficesTest` showed.

**What remains.** Until a member that kept its disks has checked in, the voters serve the old run. The same holds while a voter is absent or runs an earlier release, and the credential then works too. Such a log must be applied as earlier releases do, and their offices cannot confirm a run.

**Cost.** One entry for each member, after such a loss only.

**Test.** In `BackBeforeUpgradeTest`, `aRevokedCredentialStaysSoWhileAHubIsAway` and `noLatestRunIsNamedOnceAMemberHasShownTheLoss` failed before. `anUpgradeAloneRaisesNoDoubt` is the control, and `norBeforeThat` is expected to fail.

Status: open
