# 117. An id with a semicolon before a formula gets through the guards

**Found by** the tester of earlier leads.

**How it showed.** Split at semicolons, the id `7;=1+1;` gave the cell `=1+1`, and so did notes.

**Cause.** The guards looked only at a text's start, and trusted quotes, which such a split ignores.

**Fix.** `FormulaGuard` also puts an apostrophe before a sign that follows a comma, semicolon, colon, bar, space or control character. Ids, notes, fields and column names all pass through it.

**Tried or considered.** An apostrophe before every sign would cover any separator at all, but would change ids in base 64 and every date.

**Cost.** Such text shows an apostrophe. `csv` and `jsonl` stay exact.

**Test.** `FormulaGuardTest` tries every text of up to four pieces, and checks that no two become one. It was not run against the old code. `leads_semicolon_in_an_id_makes_a_formula` exits 0. No spreadsheet was run on the fix.

Status: fixed
