# 353. Under `--row-numbers`, a header with an unnamed column loses the first records

**Found by** a tester of the clients. It is [258](258.md) with other inputs.

**How it showed.** With `,Name` from pandas or R, or `Name;` above a list with one remark, a record became the header, and those above it titles. `load` exited 0.

**Cause.** The header was the first row with several filled cells, and whatever stood above it was a title.

**Fix.** `,Name` above numbered rows is a header. Any other padded line above the header is a title only if the header has no figure, and lacks a digit in a column where most rows have one. A bare line above a row that starts with a figure, as R's `write.table` gives, is refused too. A `sep=` line is no longer among the rows that are weighed.

**Tried or considered.** Refusing every padded title would stop most spreadsheets' exports. `--delimiter` cannot settle it, since people give it for other reasons.

**Cost.** Under `--row-numbers`, a padded title must be removed from a table without digits, or one with a figure among its names.

**What remains.** A header with one name is still taken for a title if its first record has no digit in a column where most others have one, and most records fill several columns.
On real processes, `Name;` above `Ann;deceased`, `Bo;sold 2019` and `Cy;moved 2020` saved two records and exited 0, with a note that what stands above line 2 is not loaded.
A padded title above a real header has the same cells filled, and digits in the same places. So only refusing all of those would stop it.

**Test.** `LoadAmbiguityTest`, eight cases that were seen to fail without the fix. The tester's script exits 0.

Status: open, only for such a file. `aHeaderWithOneName...` is expected to fail.
