# 3864. Records that hold only a surname teach a rule on the name alone

- **Found by:** trying `rules suggest` on files with placeholders.
- **How it showed:** Two offices had 400 owners each, 20 of them shared, and 40 more records with one surname and `NA` in every other column. The suggested rules found the 20 pairs, and 1,600 pairs of strangers. 0.6.0 does so with 12 such records, but not with 40.
- **Cause:** Not traced. Those records agree in all that they hold, so the search probably takes them for duplicates.
- **Fix:** None yet. It waits for the redesign of the owners' rules, which replaces that search. `rules suggest` does warn of crowds.
- **Test:** `SuggestCommandTest.suggestedRulesPairNoStrangersWhoHoldOnlyASurname`.

Status: open
