# 300. After a voter's move, its former machine acknowledged writes

**Found by** the tester of the fix of [268](268.md).

**How it showed.** As there, for about 30 s, and it lodged one write.

**Cause.** A voter learns the roster from its own log, which now went to the new address. It also checked its own report against that old roster.

**Fix.** The entry names the roster of the voter that took the reports, and is left out if that is old. A voter whose report another refuses asks the other voters for the roster.

**Test.** `LodgedPositionsTest.norDoesAVoters`, and the one after it. The script exits 0.

Status: fixed
