# 2086. Under `price`, `-250000` agreed with `250000`, and `1.2M` with `1.9M`

- **Found by:** a tester of 46065827.
- **How it showed:** Four false pairs in a complete run.
- **Cause:** All but digits were deleted.
- **Fix:** The sign is kept. A price with more than one number, or with a word that is no currency, keeps all its numbers and words. The first fix missed columns with several roles, which cut out only the digits. They now take a minus and a known multiplier too. Brackets there are no minus.
- **Tried or considered:** Multiplying: `M` is a thousand in some accounts. Counting such a price as none: two copies of one deed would be no pair.
- **Cost:** [Revision 2](../revising-the-tokeniser.md#revision-2) resends the signatures of rules with roles or `none`, once. `250k` does not agree with `250000`.
- **Test:** `RoleReaderTest.revisionTwoMendsWhatRevisionOneStillReads` and `aPriceAmongOtherRolesKeepsItsSignAndMultiplier`.

Status: fixed
