# 2206. `voter backup --overwrite` replaced the last copy of lost links and rules

**Found by** the tester of upgrades, with real processes.

**How it showed.** The voters went back to before a link and a rule that were in their backup. The next backup replaced that file.

**Cause.** Only runs, verdicts and the roster's version were compared.

**Fix.** From cluster version 4 on, the state counts its entries, and notes the count at which it left each epoch. A backup continues another only if its log got at least as far in that one's epoch. Otherwise the earlier file is set aside.

**Cost.** One number for each epoch. A backup from before that version is compared as before.

**Test.** `ForgottenRostersTest.aBackupContinuesAnEarlierOneAfterARestartButNotAfterALostSetting`.

Status: fixed
