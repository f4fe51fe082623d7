# 3740. A short phone number with the trunk prefix 8 misses its international form

- **Found by:** a tester of revision 3.
- **How it showed:** `8 612 34567` did not agree with `+370 612 34567` under the role `phone`.
- **Cause:** Nine digits that begin with 8 are a whole national number in other countries, and an office's map names no country.
- **Fix:** None yet. A map could name the office's region, for libphonenumber.
- **Test:** `RoleAgreementTest.aShortNumberLosesItsTrunkPrefixToo`.

Status: open
