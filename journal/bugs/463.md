# 463. ISO-8859-1 turned a Windows file's letters into control characters

**How it showed.** `O’Brien` was saved with U+0092, which split the word, and its pair was missed.

**Cause.** In the ISO encodings every byte is valid, so nothing was refused.

**Fix.** `TextFile` refuses U+0080 to U+009F from any encoding but Unicode's, and names the Windows one. In a Unicode file they were garbled earlier, and no option could mend them, so `load` names the first.

**Tried or considered.** Browsers read ISO-8859-1 as windows-1252. But the file may as well be from DOS or a Macintosh.

**Test.** `DamagedFilesTest.aWindowsFileIsNotReadAsControlCharacters`.

Status: fixed
