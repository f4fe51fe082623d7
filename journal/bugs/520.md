# 520. Under `--row-numbers`, a file without a header lost its first record

**How it showed.** `Ann,5` above `Bo,6` saved one record, with the fields `Ann` and `5`.

**Cause.** A figure in the header was doubted only above a row without one.

**Fix.** Any figure in the first row is refused, until `--header-line` or `--columns` says what it is.

**Cost.** Columns that are named after years need `--header-line 1`. For a first record without a figure, see [547](547.md).

**Test.** Rows of `LoadAmbiguityTest`.

Status: fixed
