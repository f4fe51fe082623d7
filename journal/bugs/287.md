# 287. MariaDB's `BIT(8)` is refused as bytes under driver 2.7

**Found by** the last tester of the clients.

**How it showed.** The pass asked for `--exclude`.

**Cause.** That driver reports the type as `VARBINARY`.

**Fix.** The type's name counts too.

**Cost.** None: only a column that was refused is read otherwise.

**Test.** `SyncMariaDbTest.valuesAreTheDatabasesOwnText`. Seen to fail without the fix. There was no script.

Status: fixed
