# 106. A cut gzip file was refused with a Java class for a reason

- **Found by:** the tester of files and reports.
- **How it showed:** `java.io.EOFException`, and no file name.
- **Cause:** Only the product's own errors were given a place.
- **Fix:** Any failure of the gzip stream is a fault of that file and line.
- **Cost:** None.
- **Test:** `DamagedFilesTest`. It fails if the stream's failure is passed on as it is.
- **Script:** `reports_cut_gzip_message` exits 0.

Status: fixed
