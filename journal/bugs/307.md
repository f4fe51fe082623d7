# 307. A restart made an office's former machine forget that it was one

**Found by** the tester of the fix of [268](268.md).

**How it showed.** It refused writes, was cut off and restarted, and took one.

**Cause.** The refusal was only in memory, and the disks still named this machine as the office's home.

**Fix.** A node gives up its home when its address changes or another answers there, until it is reached at that address.

**Cost.** After its address changes, an office that restarts takes no writes until another node has reached it.

**Test.** `LodgedPositionsTest.aRestartWhileCutOffDoesNotForgetAMove`. The test fails with the fix taken out. The script exits 0.

Status: fixed
