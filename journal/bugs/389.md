# 389. `audit` calls a right run wrong when records are long

**Found by** the tester of limits. Release 0.4.0 has it too.

**How it showed.** For a pair of equal records of 40,000 numbers, 8 seeds of 8,000 gave "Run 1 is WRONG".

**Cause.** Tokens travel as 40-bit hashes. The chance that two of a record's own collide grows with the square of its length, and a disagreement was reported at first sight.

**Fix.** An audit that finds a disagreement compares the same sample twice more, with other seeds of the hashes. It reports the records and pairs that disagree every time. Wider hashes would have needed a new message, which offices of 0.4.0 cannot read.

**Cost.** An audit of a wrong run takes three times the time and bytes. One that agrees at once costs nothing more.

**Test.** `AuditsTest.twoTokensWithOneHashMakeNoRightRunWrongAndHideNoFault`, which fails with the fix taken out. The tester's script exits 0.

Status: fixed
