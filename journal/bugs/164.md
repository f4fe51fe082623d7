# 164. A restore forgot an accepted loss, and the office was declared damaged

Found by: the tester of the operator's tools.

How it showed: the office was of a later incarnation than the restored log knew, so it took no writes and no run completed. A second `accept-loss` recorded false numbers.

Cause: only the run log held the acceptance.

Fix: an office keeps its accepted losses on both disks (`KnownLosses`), and has them logged again when it meets a log of an earlier incarnation. That also covers `voter trust`.

Wrong guess: letting any later incarnation pass. Results would no longer state the loss, and an acceptance that broke off would count as made.

Cost: two routes, one small call at each check-in of such an office. A loss that 0.4.0 accepted is learnt at the first check-in with an upgraded voter.

Test: `LostVotersTest.lossesThatWereAcceptedAfterTheBackupAreLoggedAgain`. Script: exits 0.

Status: fixed
