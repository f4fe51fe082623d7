# 2340. An accepted loss is forgotten when office and voters are both restored

**Found by** the tester of recorded histories, with real processes.

**How it shows.** The voters' backup is from before the loss, and the office's from after it. The office asks that a loss be accepted again, and results then state one of no writes.

**Cause.** `KnownLosses` was on the office's two disks, but not in its backup.

**Fix.** The backup carries the losses as a second attachment. A restore leaves it beside the store, and the next start keeps the list that reaches further. The office now fetches them before it opens its gate, so that a backup just afterwards has them.

**Cost.** A backup from before cluster version 4 has no attachment, since earlier releases could not restore it. It still opens, and the loss must then be accepted again. Its reason then begins "Its size is unknown" (`oneThatBothHaveForgottenIsStatedAsOfUnknownSize`). A field for that would be dropped by voters of earlier releases.

**Test.** `UnconfirmedWritesTest.anAcceptedLossOutlastsARestoreOfBothTheOfficeAndTheVoters` failed before.

Status: fixed
