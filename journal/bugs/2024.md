# 2024. An office missed a revocation after its only voter went back

**Found by** a tester of 46065827, with real processes.

**How it showed.** `status` called the office told, but it still answered the revoked key.

**Cause.** That of [2007](2007.md): the revocation's roster had a lost one's version.

**Fix.** The same.

**Cost.** The same.

**Test.** `ForgottenRostersTest.aLaterChangeDoesNotPassForALostOne`. The tester's script starts the voter alone, so its copy trusts that voter ([2018](2018.md)).

Status: fixed
