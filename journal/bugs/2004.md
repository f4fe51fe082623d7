# 2004. After the upgrade, a late write under an old credential undoes a later one

**Found by** a tester of 46065827.

**How it showed.** A write that its client had given up replaced the correction, though nobody had asked for plain writes.

**Cause.** A credential without terms had plain writes for ever.

**Fix.** From cluster version 4 on, only the new term `plainWritesGranted` allows them, and only an admin's `--plain-writes` sets it. Until then the old term holds, and `status` says that it will end. Voters record no grant before that version, so they cannot diverge.

**Tried or considered.** Changing what absent terms mean. Release 46065827 stores an explicit `--plain-writes` as absent terms, and copies the default into any terms that change, so nothing stored tells a grant from the default. Grants of that release must be given again.

**Cost.** A program that takes no tokens gets 428 from the end of the upgrade until it is granted plain writes. A file with a grant has version 3.

**Test.** `CredentialTermsTest.aCredentialOfAnEarlierReleaseTakesTokensUntilAnAdminSaysOtherwise` and `CredentialRenewalTest.aGrantOfPlainWritesWaitsUntilEveryVoterCanHoldIt`.

Status: fixed
