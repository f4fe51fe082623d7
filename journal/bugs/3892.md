# 3892. Interim results and the numbers of open runs go back unseen

**Found by** a tester of the [run log's witnesses](../witnessing-the-run-log.md), on real processes.

**How it shows.** With one office away, `pairs --interim` gave run 3's three pairs. The only voter then went back to a snapshot. It gave run 2's two pairs with exit 0, `status` said nothing, and the next run was number 3 again. No record, verdict or complete run is lost: each of those shows the loss.

**Cause.** `RequestRun` and `OfferInterim` are chores, which have no mark.

**Why it is not fixed.** These were weighed by reading the code, and none was built:

| Option | What speaks against it |
|---|---|
| Make both changes | With more than half of the witnesses away, no night would begin and no interim result be offered. Those are the nights that interim results are for |
| Count them, and do not wait | No read is answered while a mark is not held, so the last result would close. [2931](2931.md) failed so |
| Follow each with a change of its own, if the witnesses answer | It narrows the gap and leaves it open: the result is served before that change is held. Each night would also have one more moment at which leaving witnesses stop the reads |
| A second count, told to whoever answers and never awaited | It stops nothing, and shows the loss if any holder answers. It is the likeliest cure, but needs a new mark and receipt, and a turn in `HistoryModel` |

**Test.** `LogWitnessesTest.aLostInterimResultShowsToo` is expected to fail.

Status: open
