# 227. `office join` takes an API of plain HTTP off loopback

**Found by** reading the code, from a lead.

**How it showed.** The address went into the roster.

**Cause.** Only `office invite` checked it.

**Fix.** `office join` checks it too.

**Cost.** None.

**Test.** `EnrolmentTest.noMemberGetsAnApiThatSecretsWouldReachInTheClear`. It failed with the fix taken out. There is no script.

Status: fixed
