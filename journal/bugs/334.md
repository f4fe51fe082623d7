# 334. A former only voter whose whole machine goes back serves its old results until it reaches a member that knows

**Found by** comparing the limits of [283](283.md) with the promises.

**How it shows.** Its disks and the roster beside its key are from before a `voter replace`, and it starts while cut off. It serves its old latest run, and by the code takes verdicts that its successor never has.

**Cause.** All that it holds and hears is as after a plain restart.

**Tried and failed.** It opened its log only once a member had answered, or after `voter trust`. Every only voter that restarted while its members were down then served nothing, which three tests of plain restarts showed. Nor would that end the bug: a member that missed the replacement answers too ([348](348.md)).

**Why there is no fix.** Waiting for every member would stop the cluster for any closed office, and still miss a successor that joined later. A machine from when it was the only member cannot be told from a cluster of one node. Only an operator's word at every start would do.

**Cost.** None, as nothing was changed.

**Test.** `FormerVotersTest.andDeniesNoRunWhileItReachesNoMember`, expected to fail.

Status: open. It ends at the first answer of a member that knows
