# 410. After the voters go back unawares, an erasure passes over an absent office that had a role meanwhile

**Found by** reading the fix of [369](369.md), and then a test.

**How it showed.** An only voter handed its role on and took it back. Its data disk then went back to before that. With the former voter away, an erasure was complete, though that one's folders had the record's pair.

**Cause.** An erasure passed over absent members that the run log did not know to have had a role. A log that has gone back equals one in which the office never had it, so that was a guess.

**Fix.** No member is passed over. With 3% of 600 offices away, all are never up together, so the answers are added up: the run log lists the members that owe an erasure an answer, and the leader asks them once a minute.
A repeat that finds nothing new to erase asks only those. The list counts as proof only under the roster that it began with, since another may have given someone a role. It holds a hash of the record's name, and not the id.

**Tried or considered.**
- Counting every restart as a loss of entries, or having members remember former voters. The first never completes, and the second fails when those that knew are away too.
- One list for each record, which a later try replaces. Two tries at once could then wipe each other's debts, so each round has its own.
- Having the leader finish an absent voter's sweep too. A sweep needs a moment without runs, which only a whole erasure makes. So that still takes a repeat.

**Cost.** `erase` exits 5 while any member has not answered, even for a mistyped id. Every member gets two calls instead of one. An owner that hears late drops signatures that were already resent, so that office may resend once more.
Until the cluster version is 3 nothing is listed, and all members must be up together.

**Test.** Three in `EraserTest`, of which `membersThatAreNeverUpTogetherCompleteAnErasureWithoutASecondResend` is the first, and `ForgottenVoterTest`.

Status: fixed
