# 2037. After the data disk is replaced, `sync` overwrites another table's record

**Found by** a tester of 46065827.

**How it showed.** The pass of the second table exited 0, and the first was then refused.

**Cause.** The record kept its source's tag, but the source was lost with the register, and so counted as forgotten.

**Fix.** That of [2065](2065.md).

**Test.** `SourceRegisterTest.eitherCopyMayBeOldOrLost`.

Status: fixed
