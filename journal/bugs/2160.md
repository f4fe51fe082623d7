# 2160. An admin who renews their own credential can be shut out

**Found by** a tester of 46065827.

**How it showed.** With `--overlap 0s` and one lost answer, the command exited 4 and printed no secret, while the old one had ended.

**Cause.** The repeat showed the secret that the first attempt had ended.

**Fix.** After a refusal the command repeats the call under the new secret. If it gives up on the voters, it prints the new secret all the same, and says that either may hold. `credential add` and `webhook set` still print none then, but they shut no admin out.

**Cost.** One more call after a refusal.

**Test.** `CredentialTermsTest.anAdminWhoEndsTheirOwnSecretGetsTheNewOneAlthoughAnAnswerIsLost`.

Status: fixed
