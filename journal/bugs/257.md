# 257. A well-formed legacy file is refused as partly UTF-8

**Found by** the last tester of the clients.

**How it showed.** The Slovak `PÄŤ` in windows-1250 is the UTF-8 of `č`. No option loaded the file.

**Cause.** The check of [98](98.md) could not be overruled.

**Fix.** The file can indeed be read in two ways, so it is still refused, but the message names `--no-utf8`, which settles it.

**Why it stays a refusal.** Take an export in windows-1250 with the cell `PÄŤ`, and one whose cell `Pč` came from a program that writes UTF-8. They are the same bytes, and their users give the same `--encoding`.
Any rule saves one of them wrongly with exit 0. Only knowing the language tells them apart.

**Tried or considered.** Letting many other lines outvote one would garble a line of UTF-8 that was appended to an old file. Letting invalid bytes in the same line decide would garble an export whose columns differ in encoding.

**Cost.** Such a file needs the option, under which a part that really is UTF-8 goes unnoticed.

**Test.** `DamagedFilesTest.aWordThatLooksLikeUtf8IsReadAsItsUserSays`. The test fails with the fix taken out. The tester's script still exits 1 as written, and 0 with that option added.

Status: fixed
