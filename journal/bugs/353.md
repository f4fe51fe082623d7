# 353. Under `--row-numbers`, a header with an unnamed column loses the first records

**Found by** a tester of the clients. It is [258](258.md) with other inputs.

**How it showed.** With `,Name` from pandas or R, or `Name;` above a list with one remark, a record became the header, and those above it titles. `load` exited 0.

**Cause.** The header was the first row with several filled cells, and whatever stood above it was a title.

**Fix.** `,Name` above numbered rows is a header. Any other padded line above the header is a title only if the header has no figure, and lacks a digit in a column where most rows have one. A bare line above a row that starts with a figure, as R's `write.table` gives, is refused too. A `sep=` line is no longer among the rows that are weighed.

**Tried or considered.** Refusing every padded title would stop most spreadsheets' exports. `--delimiter` cannot settle it, since people give it for other reasons.

**Cost.** Under `--row-numbers`, a padded title must be removed from a table without digits, or one with a figure among its names. A header with one name is still taken for a title if its first record has no digit in a column where most others have one, and most records fill several columns.

**Test.** `LoadAmbiguityTest`, eight cases that were seen to fail without the fix. The tester's script exits 0.

Status: fixed
