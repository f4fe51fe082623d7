# 294. The upgrade of a split cluster undoes a correction that another voter took in the same second

Found by: the tester of the upgrade's fixes.

How it showed: under 0.4.0 a pair was judged through the odd voter, and corrected through the leader within the second. After the upgrade the first verdict stood, and the correction was in the History.

Cause: the voters' histories are merged by their times, which have whole seconds. Of two words with one time, the one that was saved again came last. One that a replay of the log refused was taken to have lost a race, and was dropped.

Tried or considered: letting the common history win fails when the two came in the other order. Once a snapshot has replaced both entries, the voters' states do not give their order: a refused entry leaves nothing in them.
A voter's list of displaced events does not either, since it takes in the leader's list with a snapshot.

Fix: the word is saved again as contested if the other has another finding. The pair is then pending, with both in its History, and gives no finding until someone judges it. Only a word that was refused for another event has lost a race.

Cost: an auditor judges such a pair once more, also where the guess would have been right.

Test: `VerdictRescuerTest.wordsThatSplitVotersTookInOneSecondLeaveThePairPendingUntilItIsJudged` and `aWordThatWasRefusedForItsRunHasLostNoRace`. They replace one that was expected to fail and asked for the correction, which no merge can give for both orders.
Both fail with the fix taken out.

Script: it asks for the correction too, and breaks off at a pending pair. A copy accepts a pair that is pending with both words, gives no finding and takes a new verdict. That exits 0.

Status: fixed
