# 872. `load --dates` rewrote codes of which up to a third were no day

- **Found by:** loading parcel numbers, before the release of the change that lets bad dates pass.
- **How it showed:** Of the parcels `10-12-2100` to `10-12-2204`, 100 were saved as dates, with a note on the other five. Numbers such as `35/7/2019`, by entry, book and year, passed the same test.
- **Cause:** Two real days outweighed each impossible one. That suits a placeholder, which may be frequent.
- **Fix:** A placeholder repeats, and codes do not. Beyond three, each different impossible day needs 50 real ones.
- **Left:** Codes that are all, or nearly all, real days cannot be told from dates. `--date-columns` settles it either way.
- **Test:** `LoadBinaryFormatsTest.manyDifferentImpossibleDaysShowCodes`.

Status: fixed
