# 2376: After an erasure, status says that a cell has no current copy

**Found by.** `UpgradeTest`, from 46065827. It came from the fix of [2138](2138.md), and was in no release.

**How it showed.** After a complete run, `status --check` failed for five minutes, though both standbys had their copies.

**Cause.** An erasure stops the head's senders, and each hub rewrites its own files. That begins a new log of findings, under a random mark. Between runs the head compared hashes of whole manifests, and those of the failed test differed in just this mark. The upgrade had no part in it.

**Fix.** Hubs compare what decides a resend: how far they have followed each office's chain, and which segments they list. A standby to which the last commit could not be sent is reported even so.

**Failed attempt.** With the chains alone, the test of a remote copy at its limit of bytes got no warning.

**Cost.** None. A standby that was really behind at the erasure is still reported until the next run.

**Test.** `StandbysTest.aCopyIsStillCurrentOnceBothHubsHaveErasedTheSameOffices` failed before, with the same warning.

Status: fixed
