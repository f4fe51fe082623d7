# 2003. Of three offices, two that went back lost writes unseen

**Found by** a tester of 46065827, with real processes.

**How it showed.** An office and the witness that it used returned to snapshots. The third node was intact, but knew nothing, and the run was complete.

**Cause.** An office reported to no more witnesses than were needed, here one of two.

**Fix.** Where one is enough, it reports to both at once, and acknowledges on the first receipt.

**Cost.** Twice the bytes for positions under that setting.

**Test.** `OneWitnessLossTest.eitherWitnessShowsALossIfTheOtherWentBackToo`. The tester's script demanded that exactly one witness had the writes. Its copy puts back the office and the first witness that has them.

Status: fixed
