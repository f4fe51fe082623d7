# 472. `sync` saves a result that the server says is cut

**How it showed.** A `GROUP_CONCAT` was saved cut at 1,024 bytes. A recursive view that passed `max_recursive_iterations` lost 39 records of live rows. Both passes exited 0.

**Cause.** MariaDB and MySQL say so only in a warning, and `sync` read none.

**Fix.** Any database's warning fails the pass, unless it is known to be harmless or `--ignore-warning` names it. So does a list of warnings that the server has cut. The session raises `group_concat_max_len`. In PostgreSQL it turns off `gin_fuzzy_search_limit`, which drops rows without a word, and undoes a `client_min_messages` that hides warnings.

**Tried or considered.** See [doubtful readings](../doubtful-readings.md).

**Cost.** Three short statements a reading. A source with an unknown warning stops until it gets the option.

**Test.** `SyncMariaDbTest.aListIsWhole...`, `aRecursionThat...` and `aWarning...`; `SyncPostgresTest.aWarning...` and `anIndexThatMay...`. Also tried through the command line on MariaDB 10.11 and MySQL 9.6, each under MariaDB's drivers 2.7, 3.5 and 4.0 and MySQL's 9.5.

Status: fixed
