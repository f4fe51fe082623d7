# 471. An empty `.csv` or `.json` loaded without a word

**How it showed.** A failed export passed for a day without changes.

**Cause.** Any file may be empty.

**Fix.** An empty `.json` is no JSON, and is refused, as is a file of only zeros. An empty CSV file is named, and still exits 0.

**Tried or considered.** Refusing it would break the promise that files may be empty, and `sqlite3 -header` writes no header for no rows.

**Test.** Rows of `LoadAmbiguityTest`, and `DamagedFilesTest.aFileOfZerosIsNoEmptyTable`.

Status: fixed
