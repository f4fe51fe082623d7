# 2082. A whole number lost digits if it was stored with an exponent or `.0`

- **Found by:** a tester of 46065827.
- **How it showed:** `1.234567890123456e+16` gave `12345678901234600`.
- **Cause:** Whether a number is whole was judged by its spelling.
- **Fix:** It is judged by its value. One with an exponent is cut to 15 digits only if that is the same double, since Excel stores 17.
- **Cost:** Such cells are saved otherwise than before. Where they are ids, the old records must be deleted.
- **Test:** `LoadBinaryFormatsTest.eachFormOfACellGivesItsValue`.

Status: fixed
