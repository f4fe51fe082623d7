# 334. A former only voter whose whole machine goes back serves its old results until it reaches a member that knows

**Found by** comparing the limits of [283](283.md) with the promises.

**How it showed.** Its disks and the roster beside its key were from before a `voter replace`, and it started while cut off. It served its old latest run, and took verdicts that its successor never had.

**Cause.** An only voter is its own quorum, and all that it held and heard was as after a plain restart. A log that could pass from one only voter to another so had two holders.

**Fix.** `voter replace` refuses an only voter, so within a founding there is no successor. The way out is `voter backup` and `voter restore --voters`, which is a new [founding](../founding.md).

**Tried and failed.** It opened its log only once a member had answered, or after `voter trust`. Every only voter that restarted while its members were down then served nothing. Nor would that end the bug: a member that missed the replacement answers too ([348](348.md)).

**What remains.** A snapshot of the machine of a former founding, started while cut off, serves that founding's results. That is a rollback of all its voters, which no promise covers. It stops at the first answer of a member that knows of other voters, or of a new address. [1001](1001.md) says why no design does better.

**Cost.** A change of the only voter needs a pause in runs and reading, and a backup.

**Test.** `OnlyVoterTest.itIsNeitherReplacedNorGivenAnotherAddress`, which replaces a test that needed the replacement.

Status: fixed
