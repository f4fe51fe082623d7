# 2881. A Parquet file of pandas lost an index of consecutive numbers

**Found by** the tester of clients, on real processes.

**How it showed.** After `set_index("lot")` over 101, 102 and 103, each record was saved without `lot`, with exit 0 and no note. If the index was the id, the file was refused for lacking it.

**Cause.** pandas stores only such an index's name, start, stop and step, beside the schema. `load` did not read them.

**Fix.** `RangeIndex` makes a column of a named range. If the file has another number of rows, as a part of a split frame does, or a column of that name, a note says that the index is left out.

**Cost.** Such records gain a field when they are next loaded.

**Test.** `ParquetReaderTest.aNamedIndexThatPandasStoresAsARangeIsAColumn`. Six of its seven rows failed without the fix.

Status: fixed
