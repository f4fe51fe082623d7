# 2076. A placeholder date such as `01/02/1900` was ignored

- **Found by:** a tester of 46065827.
- **How it showed:** Two strangers with it were a pair.
- **Cause:** A rule's values were read with no order of dates.
- **Fix:** They are read by the office's map. A rule is refused if its maps would read a value differently, or if none of its roles can read a placeholder.
- **Cost:** [Revision 2](../revising-the-tokeniser.md#revision-2) resends the signatures of rules with roles or `none`, once.
- **Test:** `RoleRulesTest`.

Status: fixed
