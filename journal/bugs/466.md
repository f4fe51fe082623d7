# 466. A cell that held the letter T or F counted as 1 or 0

**How it showed.** John F Vale did not match his copy in one cell, and unit T matched unit 1.

**Cause.** A guess: PostgreSQL exports truth values as `t` and `f`.

**Fix.** In revision 1 of the tokeniser a letter is a letter. `--booleans` says which columns hold truth values, and `load` names a column that has only `t` and `f`.

**Tried or considered.** Keeping the guess for lower case would make letter case count, and files in lower case have initials too.

**Cost.** See [revising the tokeniser](../revising-the-tokeniser.md). A stored `t` no longer matches a `true` until its file is loaded with the option.

**Test.** `TokenRulesTest.numbersDatesAndTruthValues`, and rows of `LoadAmbiguityTest`.

Status: fixed
