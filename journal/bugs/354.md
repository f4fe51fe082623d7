# 354. `sync` refuses a SQLite URI whose folder has an escape

**Found by** a tester of the clients. It came with the origin of [64](64.md).

**How it showed.** `jdbc:sqlite:file:///srv/land%20registry/deeds.db` gave "No such file".

**Cause.** `sync` looks at the file and its folder itself, and took the URI for a path. For the same reason it missed that such a file is in WAL mode.

**Fix.** It reads a `file:` URI as SQLite does, with escapes, `localhost` and a fragment. The source's name still follows from the text as written.

**Tried or considered.** `java.net.URI` refuses spaces and lone percent signs, which SQLite takes. Asking SQLite for the path needs a connection, and the path decides how to connect.

**Cost.** None: plain paths and names are as before.

**Test.** `SyncSqliteTest.followsAUriWithEscapes`. Seen to fail without the fix. The tester's script exits 0.

Status: fixed
