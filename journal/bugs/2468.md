# 2468: A look-up says "no duplicate" of a record that nothing compared

**Found by.** The tester of the page and access.

**How it showed.** A deed without `kind` fell under no rule. The page said that it had no duplicate, and `partners` printed none.

**Cause.** Both asked only whether the office held the record.

**Fix.** They also ask whether any rule gave it tokens, and say so if none did.

**Cost.** The voter fetches the whole record. It shows none of it.

**Test.** `UncomparedRecordsTest` failed before the fix.

Status: fixed
