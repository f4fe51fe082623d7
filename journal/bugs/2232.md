# 2232. Two codes of one character hide that two rows have one id

**Found by** reading the fix of 2042.

**How it showed.** A followed table has a `cp932` key with the code FA4A. A row with 8754, the same character, is added and later deleted. The record is then gone until the next full pass, though the first row lives.

**Cause.** A look-up finds only the second row, and the log explains its deletion, so the rule of [2042](2042.md) sees nothing wrong. A full pass would have refused the two rows.

**Tried or considered.** A full pass whenever an inserted id has a record already. That also holds for every row inserted just before the last snapshot, so a busy table would never leave full passes.

**Left.** All of it. A full pass would have to note the ids that do not find their rows.

**Test.** `FollowBinlogContract.aRecordStaysWhenARowWithTheOtherCodeOfItsKeyComesAndGoes` is expected to fail.

Status: open
