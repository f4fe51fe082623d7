# 3201. A renamed column fixes findings and ends entities

**How it showed.** After one office renamed a column, its 52 confirmed findings were fixed, and 245 entities ended. Renaming it back did not restore those ids.

**Cause.** A result names only the records that match. Findings and entities took any other record for one that matches nothing.

**Fix.** The leader asks the office [what the rules can read](../findings-from-the-present.md) of such a record. Its finding is then no longer paired, as `not_compared`, and its entity stays. The export of gone pairs gives the reason `column_lost`.

**What remains.** Ids that 0.6.0 has ended stay ended. Under settings that name no fields, a dropped column is an edit of every record.

**Test.** `UnreadColumnsTest`, with renamed, dropped and spoilt columns, under roles and fields.

Status: fixed
