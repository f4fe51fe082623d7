# 2234. A file of sources with a byte order mark is refused

**Found by** reading the code.

**How it showed.** By the code, `sync --config` called it invalid JSON.

**Cause.** The file was decoded before the parser saw it.

**Fix.** The parser gets its bytes.

**Test.** `SyncSqliteTest.aFileOfSourcesMayBeginWithAByteOrderMark`.

Status: fixed
