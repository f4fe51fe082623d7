# 900: A new head could pass erased signatures on after a late hub answered

Status: fixed

**How it shows.** By reading; no release had this. A hub that missed an erasure gives the signatures to another, which then becomes a head. The first hub answers, and all hubs are asked once more, at the same time. Before it answers, the new head gives the rows to a hub that just has.

**Cause.** An erasure asks the hubs twice for just this reason. But a late hub, which can have undone all their answers, led to only one round.

**Fix.** It leads to two. The first stops every head's work, and the second removes what they passed on meanwhile.

**Second fix.** A hub that got the rows in the first round, and was made a head before it answered the second, could pass them on again.
Two rounds suffice only while the heads stay, and the run log knows whether they did: a cell's epoch rises before any hub is made its head. So both rounds are repeated until no epoch has changed during them.

**What else was considered.** Hubs that refuse rows from before an erasure. Every offer, segment and cell would need a stamp for each office, and a new hub would have to be told them all.
Logging a debt for every hub before the rounds would pause all copies, but the leader would then collect that debt beside the erasure, and cause needless resends.

**Third fix.** That argument needs a hub that is logged as a head to take no more copy. But one that has restarted, or has not heard of its promotion, obeys a former leader.
We staged it by sending a real leader's orders again. The rows went to the new head in the first round and back in the second, and the receipt was complete.
Now each hub has a random mark, which changes when it starts, and when it heads a cell for which it stood by. The rounds are repeated until no mark has changed either.
Telling the hubs the logged epochs first would not outlast a restart. Repeating until no hub takes any copy might never end beside a run.

**Cost.** Two small calls to each hub. They begin at cluster version 4, so until an upgrade ends only the epochs count.

**Tests.** `HubsTest.aHubThatMissedAnErasureHasItsNeighboursAskedAgain` checks the order of the calls, and two of its three cases failed. It also shows that the leader settles the debts with no further call of `erase`. `hubsAreAskedAgainIfACellChangesHandsWhileTheyAnswer` holds one call back while a real run moves a cell, and failed before.
`LateOrdersTest` passes the rows there and back. Before the third fix, it found the signature on the former head.
