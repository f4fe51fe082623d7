# 2421. A second table's header, or a total in an unknown language, loads as a record

**Found by** a tester of 46065827.

**How it showed.** The rows `Nr,Ort,Preis` and `Yhteensä,,11` below numbered records were saved, with exit 0.

**Cause.** Such rows were known only by their words.

**Fix.** `ColumnProfile` notes which columns have always had digits, and their sums. It refuses a row of words where ids and another column had digits, or after a blank line; a word as an id beside nothing but figures; and a last row that adds up a column. `--all-rows` loads them.

**Tried or considered.** Refusing each id without a digit among numbered ones, which would refuse `new,Cy`. A header of that form with no blank line above has the bytes of such a record.

**Cost.** A look at the digits of each row.

**Test.** Rows of `LoadAmbiguityTest`, seen to fail without the fix.

Status: fixed
