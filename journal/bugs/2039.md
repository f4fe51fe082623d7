# 2039. A pass with no change deletes records with padded `CHAR` keys

**Found by** a tester of 46065827.

**How it showed.** Keys that ended in a tab, a carriage return or a wide space lost their records after another writer was busy during a pass.

**Cause.** The getter stripped all white space, and the database only blanks. The id then found no row, which passed for a deletion.

**Fix.** The rule of [2042](2042.md). Besides, a `CHAR` key now loses only blanks before its padding is noted, so two such keys with one id are refused.

**Test.** `FollowContract.aKeyThatEndsInATabSharesItsIdWithOneThatDoesNot` and `followingEqualsAFullPassUnderAnyKey`.

Status: fixed
