# 2075. A placeholder's words were taken out of real values

- **Found by:** a tester of 46065827.
- **How it showed:** Under `N/A`, `12 N Elm Street A` agreed with `12 Elm Street`.
- **Cause:** Since [630](630.md), they were removed from the field's whole set of words.
- **Fix:** Only a value, or a whole field, that has just a placeholder's words is left out, as under roles. The oracle does likewise.
- **Tried or considered:** Removing only adjacent words. Under `NA`, `Li Na` would still agree with `Li`.
- **Cost:** [Revision 2](../revising-the-tokeniser.md#revision-2) resends the signatures of rules with roles or `none`, once. `Roe, unknown` in one cell no longer agrees with `Roe`.
- **Test:** `AgreedWordsTest.aPlaceholdersWordsStayInARealValue`.

Status: fixed
