# 475. A key of bytes is refused with advice that cannot be followed

**How it showed.** A table with a `BINARY(16)` key was told to leave it out with `--exclude`, also after that was done.

**Cause.** Bytes were refused in every column, and a key is always read.

**Fix.** Bytes in an id are written in hexadecimal, with small letters.

**Tried or considered.** A UUID's dashes would be a guess: MySQL's `UUID_TO_BIN` may swap its parts.

**Test.** `SyncContract.bytesInAnIdAreWrittenInHexadecimal`.

Status: fixed
