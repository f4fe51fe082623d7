# 348. An office that had not heard of a replacement vouched for the former only voter, for good

**Found by** the tester of the operator's tools.

**How it showed.** The former voter's machine went back, and started while its successor was restarting. It went on leading its old log.

**Cause.** One answer without a newer roster ended the questions of [283](283.md). Only the two offices of a replacement were told of it before the next run.

**Fix.** An only voter asks each member until that one has answered. From cluster version 2, all members are told when a voter leaves.

**Cost.** An only voter calls an absent member every 10 s after its own start. A replacement sends every member the roster. Until a member that knows has answered, it is [334](334.md).

**Test.** `FormerVotersTest.alsoIfAnOfficeThatMissedTheReplacementHasAnsweredFirst` and the test after it failed before the fix. The script exits 0.

Status: fixed
