# 2067. `where` and `except` on a role dropped values such as `1977`

- **Found by:** a tester of 46065827.
- **How it showed:** Rules were accepted, and complete runs covered the wrong records.
- **Cause:** A part's value was read as its whole's, a price of 0 gave no word, and values without a word were filtered out.
- **Fix:** `RuleValue` reads years, months and initials, and 0 is a price. `RuleValueCheck` refuses any other value as a rule is submitted or tried, and never on replay.
- **Cost:** [Revision 2](../revising-the-tokeniser.md#revision-2) resends the signatures of rules with roles or `none`, once. Records with a price of 0 are now covered under `same`, unless `none` lists it. A stored rule keeps an unreadable value, which matches nothing, until it is submitted again.
- **Test:** `RoleRulesTest`.

Status: fixed
