# 74. Inner arrays are saved as literals, and arrays of bytes are taken

**Found by** the check of earlier reports.

**How it showed.** `NULL` in an inner array became a word.

**Cause.** Every element was read as text.

**Fix.** An element is read as a column of its type would be, at any depth.

**Cost.** Arrays of booleans and of JSON change once.

**Test.** `SyncPostgresTest.innerArraysAreListsTooAndArraysOfBytesAreRefused`. It fails without the fix. `reports_postgres_array_elements` exits 0.

Status: fixed
