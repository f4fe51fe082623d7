# 300. After a voter's move, its former machine acknowledged writes

**Found by** the tester of the fix of [268](268.md).

**How it showed.** As there, for about 30 s, and it lodged one write.

**Cause.** A voter learns the roster from its own log, which now went to the new address. It also checked its own report against that old roster.

**Fix.** The entry names the roster of the voter that took the reports, and is left out if that is old. A voter whose report another refuses asks the other voters for the roster.

**Cost.** One number in each entry of positions. A report that crosses a change of members is repeated. It caused [331](331.md).

**Test.** `LodgedPositionsTest.norDoesAVoters`, and `reportsThatAVoterTookUnderAnOldRosterAreLeftOut`. The first passed with the fix taken out, since a failed check-in also asks for the roster; it now holds check-ins back. Both fail with the fix taken out. The script exits 0.

Status: fixed
