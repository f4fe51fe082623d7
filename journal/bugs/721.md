# 721. A head that missed an erasure could give the signatures back to its slices

**How it showed.** By reading; it was never released. A head is cut off during an erasure, and its neighbours drop the office's signatures. It returns and passes them on again before it is asked itself. `erase` then reports success, while a slice holds them until the next run.

**Cause.** A hub's answer was taken as final while another hub could still undo it. The first fix asked the hubs of a late hub's site again, which left four ways to the same end:

- The hub is retired before it answers, and its debt is released.
- It answers from another site, so the wrong neighbours are asked.
- A neighbour answers before it has heard of the retirement, and so still takes the retired hub's rows.
- Two collections overlap, and one leaves out a silent hub because the other is about to settle its older debt.

**Fix.** However a hub's debt ends, all hubs answer once more. A retirement passes the debt to them in the same entry, under a new round, so no earlier answer settles it. A hub is told the roster before it is asked.
A debt that names a member who was retired during the erasure is passed on likewise. It would have stayed open for ever.

**Cost.** That office may resend its signatures once more.

**Test.** `HubsTest.aHubThatMissedAnErasureHasItsNeighboursAskedAgain` checks the order of the calls, and failed for a retired and for a moved hub. `ErasureDebtsTest` has the entries' races. The passing of rows itself was not staged.

Status: fixed
