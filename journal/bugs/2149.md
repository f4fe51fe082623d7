# 2149. A token outlives the secret that made it

**Found by** a tester of 46065827.

**How it showed.** During a renewal's overlap, the earlier secret made a token for 30 days. It worked after that secret had expired.

**Cause.** The authority looked the maker up by name, and tied the token to the newest secret.

**Fix and cost.** As for [2148](2148.md): the invitation has the hash of the secret that was shown. A repeated request adds to an earlier token's invitation only under the same secret.

**Test.** `InviterTest.aTokenEndsWithTheEarlierSecretThatMadeIt`.

Status: fixed
