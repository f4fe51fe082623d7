# 353. Under `--row-numbers`, a header with an unnamed column loses the first records

**Found by** a tester of the clients. It is [258](258.md) with other inputs.

**How it showed.** With `,Name` from pandas or R, or `Name;` above a list with one remark, a record became the header, and those above it titles. `load` exited 0.

**Cause.** The header was the first row with several filled cells, and whatever stood above it was a title.

**Fix.** The header is the first row, or the one that `--header-line` names. A first row that may be a title or a record is refused with that option.

**Tried or considered.** Release 0.5.0 took a padded line for a title if the next had no digit in a column where most rows have one. `Name;` above `Ann;deceased`, `Bo;sold 2019` and `Cy;moved 2020` has just that shape, and lost a record.
`--delimiter` cannot settle it, since people give it for other reasons.

**Cost.** Under `--row-numbers`, an export with a title needs the option.

**Test.** Rows of `LoadAmbiguityTest`, that file among them.

Status: fixed
