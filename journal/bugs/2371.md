# 2371: `status` shows a budget of bytes under rules

**Found by.** A tester of 46065827.

**Cause.** It always compared a run with a tenth of the data, which is not promised under rules.

**Fix.** The text names no budget there. The JSON is unchanged.

**Test.** `RunTextTest`, which was written after the fix.

Status: fixed
