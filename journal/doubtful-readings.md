# Doubtful readings

`sync` deletes the record of each row that it does not see. Bugs [472](bugs/472.md), [473](bugs/473.md) and [418](bugs/418.md) were readings that ended well and were not the database's rows.

## Which warnings fail a pass

| Option | Outcome |
|---|---|
| A list of those that mean a cut | Each release and storage engine adds some, and a missed one loses records in silence |
| All | `STR_TO_DATE` of an empty cell, or a division by zero, would stop a sound source on the day that such a row comes |
| **All but a list of harmless ones** | Chosen. Harmless are those whose result follows from the query and the row, and from no limit of the server |

Harmless warnings can fill the server's list, of 64 in MariaDB and 1,024 in MySQL, and hide a later one. So the list is held against the server's count, which JDBC's `getWarnings` does not give.
MySQL's driver sends `SET net_write_timeout` as a streamed result closes, so the list is read before that.

`group_concat_max_len` is raised, since nobody means a cut list. `max_recursive_iterations` is not: it guards the office's server against a cycle.
Both servers drop the warning of a stored function's statement once a later one reads a table, for their own client too. So a MariaDB source that calls one is refused: see [545](bugs/545.md).

Two things worked on MariaDB and were wrong for MySQL 9.6. `GREATEST` of a variable and a number has a type that `SET` refuses, which failed every pass. And only an administrator may set `max_error_count`.

## What drivers override

From the drivers' source, and for MariaDB and MySQL also from comparing each session's variables with the global ones.

| Driver | Setting | Outcome |
|---|---|---|
| PostgreSQL | `DateStyle`, the order | Looked up and set. An order in the server's files was never lost |
| | `DateStyle`, the style | The driver hangs up on any but ISO. From version 14 the server reports a setting only after the last of several commands, so one round trip can set it, take a digest, and set it back. Rows that differ are refused. A style in the server's files is hidden from all but superusers; asking every other user for it would stop each view that casts a date to text, for a setting that `initdb` never writes |
| | `TimeZone` | Looked up, as before, and now in the URL too |
| | `client_encoding`; `extra_float_digits` before version 12 | Left. They change no row |
| MariaDB, MySQL | `STRICT_TRANS_TABLES`; `time_zone` | The drivers are told not to |
| | `IGNORE_SPACE` | Left. It changes only which queries parse |
| | `character_set_results` | MySQL's driver unset it and decoded in Java. Now UTF-8 |
| | `collation_connection` | Left. Every client chooses it, the server's own too, so there is no value to put back. Columns and views keep their own |
| SQLite | `busy_timeout` | [477](bugs/477.md) |

## A copy or a checkpoint

| Option | Outcome |
|---|---|
| Read again whenever the file changed | A busy database would fail every pass |
| Confirm deletions by a second reading | Misses mixed values and first passes, and the second reading can meet a copy too |
| Read the checkpoint's progress from the `-shm` file | Closing that file would end the process's locks on it |
| **Run the query again in the same transaction** | Chosen. A checkpoint cannot change its rows, and a copy does. The cache is emptied first, and the schema compared after, since its first page stays cached |
