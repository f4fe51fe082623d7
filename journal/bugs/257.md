# 257. A well-formed legacy file is refused as partly UTF-8

**Found by** the last tester of the clients.

**How it showed.** The Slovak `PÄŤ` in windows-1250 is the UTF-8 of `č`. No option loaded the file.

**Cause.** The check of [98](98.md) could not be overruled.

**Fix.** The file can indeed be read in two ways, so it is still refused, but the message names `--no-utf8`, which settles it.

**Tried or considered.** Letting many other lines outvote one would garble a line of UTF-8 that was appended to an old file.

**Test.** `DamagedFilesTest.aWordThatLooksLikeUtf8IsReadAsItsUserSays`. The tester's script exits 0 only with that option added. The script failed before the fix; the test was not run without it.

Status: fixed
