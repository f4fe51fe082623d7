# 875. `sync --follow` missed rows of a table with MariaDB's old format of times

- **Found by:** following a real MariaDB, before the feature's release.
- **How it showed:** A table has a `timestamp(6)` in the format of MariaDB 5.3 before its key. The row 1024 was inserted, the pass was good, and the office lacked the record.
- **Cause:** The log does not give that type's precision, so the library read three bytes too few, and a wrong key. Most such rows then fail to decode, which means a full pass. This one's bytes happened to fit.
- **Fix:** `--follow` is refused for such a table, and names the statement that renews it.
- **Test:** `FollowMariaDbTest.anOldFormatOfFractionalSecondsMustBeRenewed`.

Status: fixed
