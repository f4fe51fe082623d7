# 422. A withdrawn verdict returns after an assignment

**Found by** the tester of verdicts and access.

**How it showed.** A pair was confirmed, assigned under fewer fields, edited and put back, and its verdict withdrawn. It still held in the judged run, and returned with the judged text and fields.

**Cause.** Since [274](274.md) the verdict outlasted the assignment that repeated it. Only the newest word is compared with new versions, so the withdrawal was known to be about the copy alone.

**Fix.** That of [420](420.md): there is no copy.

**Cost.** None beyond that one's.

**Test.** `AssignmentsTest.itSavesNoVerdictFromItsWithdrawal`, which failed before the fix. The tester's script exits 0.

Status: fixed
