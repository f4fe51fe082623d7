# 2910. In Parquet, an excluded nested part of the key was empty in the id

**Found by** the tester of files, on real processes. It is a remainder of [2771](2771.md).

**How it showed.** Under `--key parish.code,lot --exclude parish.code`, the ids were `/1` to `/39`, and one parish's lot 20 replaced another's, with exit 0.

**Cause.** An excluded member of a struct is not read, since it may have no text. Nothing asked whether the key needs it. Excluding a nested struct above the key's part did the same.

**Fix.** A member that holds a part of the key is read, and left out of the fields afterwards. JSON was right. CSV, workbooks and `sync` have no nested members, and ask `Columns.uses`, which counts the key.

**Cost.** If such a struct also has a member without text, that member must be excluded by its own path.

**Test.** `ParquetReaderTest.anExcludedPartOfTheKeyStaysInTheId`: three of its four cases gave `/20` without the fix. Two rows of `LoadAmbiguityTest` cover JSON.

Status: fixed
