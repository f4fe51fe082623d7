# 2049. A `DateStyle` in the server's file is ignored

**Found by** a tester of 46065827.

**How it showed.** A view that compares dates as text gave none of its 50 rows, with exit 0.

**Cause.** A style that the user cannot see was taken for ISO.

**Fix.** A view or query is then tried in the three other styles, as for an unknown zone, and refused if its rows differ.

**Cost.** Four more runs of a view or query, unless the URL, role or database states the style. Without that, one that casts dates to text is refused on an ISO server too, and on PostgreSQL 13, where no trial is possible, any is.

**Test.** `SyncPostgresTest.rowsThatDependOnAStyleThatTheUserCannotSeeAreRefused`.

Status: fixed
