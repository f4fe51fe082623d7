# 2393: `rules suggest` takes a parcel's area for its postcode

**Found by.** A tester of 46065827, with the column `parc_sq_ft`.

**Cause.** In deeds with an address, numbers of four or five digits were evidence enough. A year of building passed too.

**Fix.** Unless its name says so, a deed's column of plain numbers is a postcode only if they have one length and foretell a column of text, as a postcode does the town.

**Cost.** An unnamed numeric postcode without a town stays without a role, and is listed as such.

**Test.** `ColumnPlacerTest.aDeedsUnnamedNumberIsItsPostcodeOnlyIfTheTownFollowsFromIt`, which failed before the fix.

Status: fixed
