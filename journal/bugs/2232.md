# 2232. Two codes of one character hide that two rows have one id

**Found by** reading the fix of 2042.

**How it showed.** A followed table has a `cp932` key with the code FA4A. A row with 8754, the same character, is added and later deleted. The record was then gone until the next full pass, though the first row lived.

**Cause.** A look-up finds only the second row, and the log explains its deletion, so the rule of [2042](2042.md) saw nothing wrong.

**Fix.** `BinlogKey` asks the server which characters of the key's character set have several codes. A logged key with one of them means a full pass, which refuses two rows with one id. That includes `?`, as which a code without a character is read.

**Tried or considered.** A full pass whenever an inserted id has a record already, which a busy table would never leave. The first query counted characters before converting them, and in MySQL's `eucjpms` made a plain key cause a full pass.

**Cost.** One query over 57,000 codes in a pass whose log has such a key with other than ASCII letters, digits and separators. None for Unicode and `latin1`.

**Test.** `FollowBinlogContract.aRecordStaysWhenARowWithTheOtherCodeOfItsKeyComesAndGoes`, which failed before, and `aSecondRowWithAnotherCodeOfAnIdIsRefused`.

Status: fixed
