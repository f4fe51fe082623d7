# 2073. `--dates` rewrote parcel numbers

- **Found by:** a tester of 46065827.
- **How it showed:** Under `--dates dmy`, the parcel `10-12-2001` was saved as `2001-12-10`, and 20 of 20 pairs were missed.
- **Cause:** The option covered every column, and `BadDates` doubted one only by its values that were no days.
- **Fix:** `--dates` changes only the columns of `--date-columns`, in `load` and `sync`. Without that option, a source with anything like a date is refused, and the message gives the option with the columns to choose from. `BadDates` is deleted.
- **Tried or considered:** Letting one such column pass. It may be the parcels, in a file whose dates already begin with their year.
- **Cost:** A job with `--dates` alone stops once.
- **Test:** Rows of `LoadAmbiguityTest`; `SyncSqliteTest.aColumnOfDatesAndLookAlikesIsNotRewritten`.

Status: fixed
