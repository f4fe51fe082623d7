# 332. `accept-loss` just after `voter restore` was taken for an office that had lost nothing

**Found by** a lead from reading the code, and shown with real nodes in one JVM.

**How it showed.** Two losses had been accepted since the backup. A third `accept-loss` came before the office had checked in, and succeeded.

**Cause.** The rest of [164](164.md). The office took the restored log's earlier incarnation for a loss. The new entry reused its incarnation, so that the true ones could no longer be logged.

**Fix.** The office checks in first, which logs its losses again, and gives records up only if it is still behind. That also turns away a request that arrives after the loss was accepted.

**Cost.** One check-in for each `accept-loss`, so the office must reach a voter.

**Test.** `RestoredPositionsTest.acceptingALossAgainDoesNotReplaceThoseThatTheRestoreForgot` failed before the fix. There is no script.

Status: fixed
