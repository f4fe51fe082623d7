# 2434. A cloned machine's `sync` deletes its original's records

**Found by** a tester of 46065827.

**How it showed.** It was read from the code. Two databases at one loopback URL or SQLite path, on machines with one host name and machine id, are one origin.

**Cause.** A clone copies every fact that an origin rests on; see [64](64.md).

**Tried or considered.** Nothing was built. The network card's address would tell most clones apart. In the records' tag, it would make an earlier release's `sync` refuse after the new one's first pass. The office's register could hold it instead.

**Left.** All of it. `--origin` keeps the two apart.

**Test.** `SyncSqliteTest.aClonedMachinesDatabaseDeletesNothing` is expected to fail.

Status: open
