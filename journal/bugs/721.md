# 721. A head that missed an erasure could give the signatures back to its slices

**How it showed.** By reading; it was never released. A head is cut off during an erasure, and its neighbours drop the office's signatures. It returns and passes them on again before it is asked itself. `erase` then reports success, while a slice holds them until the next run.

**Fix.** When a hub answers late, the hubs of its site are asked again. One that is absent then owes the erasure anew.

**Open.** A hub that is retired before it answers has its debt released, and its neighbours are not asked.

**Cost.** That office may resend its signatures once more.

**Test.** `HubsTest.aHubThatAnswersAnErasureLateHasItsNeighboursAskedAgain` checks the order of the calls. The race itself was not staged.

Status: fixed
