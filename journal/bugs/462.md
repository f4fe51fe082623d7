# 462. A second header row became a record, and a pair

**How it showed.** Taiwan's sales repeat their header in English on line 2. Every office got that record, and they all matched.

**Cause.** A first row without digits was doubted only under `--columns` and `--row-numbers`.

**Fix.** `SecondHeader` checks every table, for up to three such rows, and also knows units such as `m2`, types, and rows that number the columns. `--header-rows` settles it, and refuses to drop a row that has a number or an id.

**Tried or considered.** Dropping the row unasked would lose a record such as `main,unknown`.

**Cost.** Such a first record needs `--all-rows`. For what still passed, see [546](546.md).

**Test.** Rows of `LoadAmbiguityTest`.

Status: fixed
