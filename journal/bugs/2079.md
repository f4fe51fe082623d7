# 2079. Parcels `12-0-5` and `12-5-0` agreed, and one phone number in two spellings did not

- **Found by:** a tester of 46065827.
- **How it showed:** Five of five cases were wrong in a complete run.
- **Cause:** A part that is 0 was dropped, an extension counted among a number's last digits, and a ZIP+4 needed its hyphen.
- **Fix:** Zeros keep their places, except at the end ([2262](2262.md)), a phone number ends at the first letter after it, and the hyphen is optional. Roles now also read a zone such as ` +0100`, `O´Brien`, `&amp;` and `mailto:`.
- **Cost:** [Revision 2](../revising-the-tokeniser.md#revision-2) resends the signatures of rules with roles or `none`, once.
- **Test:** `RoleReaderTest.revisionTwoMendsWhatRevisionOneStillReads`.

Status: fixed
