# 469. A whole gzip file with zeros after it was called damaged

**How it showed.** Tapes and some transfers pad a file to a block.

**Cause.** Commons Compress refuses any bytes after the last member; see [87](87.md).

**Fix.** `GzipStream` opens one member after another, and lets zeros follow the last, as gzip does.

**Cost.** A copy into a file of zeros that breaks off exactly between two members passes, as one that is cut there always did.

**Test.** `DamagedFilesTest.gzipThatIsCut...`.

Status: fixed
