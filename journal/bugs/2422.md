# 2422. `--decimal-comma` makes numbers of addresses and codes

**Found by** a tester of 46065827.

**How it showed.** `192.168.100.200` was saved as `192168100200`.

**Cause.** The option held for every column.

**Fix.** `--decimal-columns` names its columns. Without that, `load` and `sync` refuse a cell that may be a network address, and a column that has values such as `12.34.567` beside millions.

**Tried or considered.** Demanding the columns always, as for dates. The option states how the file spells numbers, and a column whose every value is such a number gives no cause for doubt.

**Cost.** Such files stop once.

**Test.** Rows of `LoadAmbiguityTest`, seen to fail without the fix.

Status: fixed
