# 874. `sync --follow` kept old values of a virtual column that reads the clock

- **Found by:** following a real MariaDB, before the feature's release.
- **How it showed:** A column such as `age AS (TIMESTAMPDIFF(YEAR, born, NOW()))` changed in the table, and stayed as it was at the office, while every pass was good.
- **Cause:** MariaDB allows such functions in a virtual column. Nothing is written, so the log has nothing.
- **Fix:** `--follow` is refused, unless the column is excluded. The server does not say which expressions are deterministic, so their functions are listed. The scheduled full pass reports any that the list lacks.
- **What else was considered:** Refusing all virtual columns. Most follow from their row.
- **Test:** `FollowMariaDbTest.aVirtualColumnThatReadsTheClockMustBeLeftOut`.

Status: fixed
