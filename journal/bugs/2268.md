# 2268. Following the advice on `--date-columns` rewrote parcels

- **Found by:** the tester of the fixes to load and sync.
- **How it showed:** `10-12-2001` became `2001-12-10`, beside a date in one nested object, and in the second of two columns of one name.
- **Cause:** The refusal named only top-level fields, with one example each. A name in the option matched every column of that name, and never `entry (2)`.
- **Fix:** The refusal has an example for each path, and for JSON advises the paths. A name stands for the one column that is saved under it. The notes of a load without `--dates` no longer advise a column, and leave that to the refusal.
- **Cost:** In Parquet and databases, only a whole column can be named. The refusal shows an example of each of its parts. `--date-columns entry` no longer covers `entry (2)`.
- **Test:** Rows of `LoadAmbiguityTest`, and `theSecondOfTwoNamesakesCanHoldTheDates`.

Status: fixed
