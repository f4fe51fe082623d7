# 547. Under `--row-numbers`, a first record without a figure became the header

**How it showed.** `Ann Vale,14 Elm Street` above two more such rows saved two records, with exit 0.

**Cause.** [520](520.md) doubted only a cell without letters.

**Fix.** The first row is also refused if it shares a value with a row below, or has digits in every column where those rows have. A name such as `address1` counts only above values that are numbered like it.

**Tried or considered.** Always asking for `--header-line` or `--columns` is the only sound rule. It would stop every job that uses `--row-numbers`.
The rule was tried on 2,000 files of three random columns and 1 to 20 rows of four real tables. Without their header, 138 lost a record before, and 65 do now. With it, 4 are refused by this rule.
A first form took `Garage Stalls 1` above plain numbers for a value, and refused 34. Of 800 such files with all columns, none was misread or refused.

**Cost.** A header such as `Name,Address 1` needs `--header-line 1` if no other column has digits. `Ann,Ely` above `Bo,Rye` still cannot be told from a header.

**Test.** Rows of `LoadAmbiguityTest`.

Status: fixed
