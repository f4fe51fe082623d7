# 49. No verdict can be given on a run that 0.3.0 published

Found by: the tester of the operator's tools.

How it showed: Each got 503, "has just been replaced".

Cause: The write named the digest of the converted result, and the log has that of the old file.

Fix: It names the logged digest.

Cost: none, since that digest is at hand.

Test: `ReleasedFilesTest` gives a verdict on each release's latest run.
The test fails with the fix taken out. It hung at first, asking again for ever, and now gives up.

Script: exit 0 on the fix.

Status: fixed
