# 2085. `load` did not name an outline with two decimals

- **Found by:** a tester of 46065827.
- **How it showed:** Two flats with one outline in metres were a pair, and no load had named the column.
- **Cause:** The survey of values counted only numbers with three decimals.
- **Fix:** It counts any number with a fraction.
- **Cost:** Such corners still count as words, as the manual says, since no syntax tells them from a list of amounts. `--exclude` leaves them out.
- **Test:** `LoadAmbiguityTest.coordinatesThatCountAsWordsAreNamed`.

Status: fixed
