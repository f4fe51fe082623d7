# 2097. An encrypted workbook, an `.ods` and a zipped CSV were called damaged

- **Found by:** a tester of 46065827.
- **How it showed:** Each was refused with "Get a whole copy".
- **Cause:** Two places judged a file's first bytes, and the first sent these to the workbook's reader.
- **Fix:** `FileKind` alone does. The reader gives its advice for an archive that is no `.xlsx`, and Parquet's names a codec that it lacks.
- **Cost:** None.
- **Test:** `LoadBinaryFormatsTest.aWholeFileOfAnotherKindIsNotCalledDamaged`.

Status: fixed
