# 2066. The role `price` read `250000.0000` as 2.5 billion

- **Found by:** a tester of 46065827.
- **How it showed:** Three true pairs were missed, and `25.0000` agreed with `250000`.
- **Cause:** It removed a fraction of one or two digits, and strung all other digits together.
- **Fix:** `PriceForm` reads the number with the tokeniser's `WordSpelling`, and any exponent. Codes lose a fraction of any number of zeros.
- **Tried or considered:** Reading `250.000` as 250, as the tokeniser does. With the fraction cut off, all German prices within a thousand would agree. So one to three digits, a point and three digits stay a group, as before and as the help now says.
- **Cost:** [Revision 2](../revising-the-tokeniser.md#revision-2) resends the signatures of rules with roles or `none`, once.
- **Test:** `RoleReaderTest.revisionTwoMendsWhatRevisionOneStillReads`.

Status: fixed
