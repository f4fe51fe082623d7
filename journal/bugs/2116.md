# 2116: A verdict holds under fewer fields although their words changed

**Found by.** A tester of 46065827.

**How it showed.** A word moved from the seller to the buyer, and the judged text was compacted away. With only the seller counting, the verdict still held.

**Cause.** Equal tokens of all fields together were taken to vouch for each field.

**Fix.** They vouch only for the same fields. Otherwise each field's own digest decides.

**Cost.** A verdict without digests by field is pending in this case.

**Test.** `ChangedTokeniserVerdictsTest.equalTokensOfAllFieldsDoNotVouchForOne`.

Status: fixed
