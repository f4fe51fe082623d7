# 2262. The parcel `123.00` did not agree with `123-00`

- **Found by:** the tester of the fixes to load and sync.
- **How it showed:** Missed pairs, also of the identifiers `1234.00` and `1234-00`, and of the phone numbers `212, 555-1234` and `212-555-1234`.
- **Cause:** Since the fix of 2079, zeros after a point were dropped as a number's fraction, while other zeros stayed. A comma and a space ended a phone number anywhere.
- **Fix:** Parcels and references lose all parts of zeros at their end. An identifier loses only `.0`, as in revision 1. A comma ends a phone number only after seven digits.
- **Tried or considered:** Keeping every zero. Then `123.0`, as a data frame writes the parcel 123, would miss `123`.
- **Cost:** As in revision 1, `12-5-0` agrees with `12-5`, and the identifier `123.00` does not agree with `123`. `12-0-5` still differs from both parcels.
- **Test:** Rows of `RoleReaderTest.eachRoleHasOneSpelling`.

Status: fixed
