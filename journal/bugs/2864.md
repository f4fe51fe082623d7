# 2864. On MariaDB and MySQL, `NULL AS x` is refused as bytes

**Found by** a tester.

**How it showed.** A query with `NULL AS heir` failed with `The column 'heir' holds bytes`.

**Cause.** Where the server stores a subquery, as for `DISTINCT` or `UNION`, it gives a bare NULL a binary type. `sync` judged by the type alone.

**Fix.** A `BINARY` or `VARBINARY` column is refused only at a value that is not NULL.

**Wrong guess.** A first test with a plain `SELECT` passed on MariaDB without the fix.

**Cost.** Such a column that is still empty is refused only once it gets a value.

**Test.** `FollowBinlogContract.aColumnThatIsOnlyNullGivesNoField`, on both servers.

Status: fixed
