# 2047. An update inside `CREATE TABLE ... AS SELECT` is missed

**Found by** a tester of 46065827.

**How it showed.** In a session that logged statements, a function in that query changed the followed table, and passes read nothing.

**Cause.** Every `CREATE` that did not name the table was passed over.

**Fix.** A logged statement that fills a table from a query means a full pass.

**Test.** `FollowMariaDbTest.aTableMadeFromALoggedQueryMeansAFullPass`.

Status: fixed
