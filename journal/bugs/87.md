# 87. A gzip file that was damaged where a member begins loaded in part

- **Found by:** the tester who followed up leads.
- **How it showed:** 100 of 300 rows, and exit 0.
- **Cause:** The JDK's `GZIPInputStream` takes a bad later header for the end of the file.
- **Fix:** Commons Compress reads gzip, and refuses anything after a member but another.
- **Cost:** A new dependency. Zeros after the last member are refused too.
- **Test:** `DamagedFilesTest`. It fails with Java's own gzip stream.
- **Script:** `leads_damaged_gzip_loads_in_part` exits 0.

Status: fixed
