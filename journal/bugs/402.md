# 402. A file that is rewritten while `load` waits for its office is saved in part

**Found by** the script of [86](86.md), when all scripts were run again.

**How it showed.** 401 of 1,000 rows were saved, the last with a cut value, and exit 0.

**Cause.** The fix of [296](296.md) waited for the office's answer before it first read the file, so a change during that wait went unseen.

**Fix.** The file is checked while the office is asked. The office's answer counts from the load's start either way.

**Cost.** A large file is checked in vain if its office turns out to be away.

**Test.** `LoadGuardsTest.aFileThatIsRewrittenWhileTheOfficeIsSilentIsNotSavedInPart`, which fails with the fix taken out. The script of 86 holds again, and so do those of 296 and 327.
A test of 296 that required the old order is gone. A second reader agrees that it had to go, since it required this bug's cause.
But it alone had shown that the office is asked early, which a node of 0.4.0 needs. So the reader added the test that 296 now names.

Status: fixed
