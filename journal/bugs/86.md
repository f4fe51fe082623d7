# 86. A file that was rewritten during `load` was saved in part

- **Found by:** the tester who followed up leads.
- **How it showed:** 401 of 1,000 rows were saved, the last with a cut value, and exit 0.
- **Cause:** Each pass opened the path anew.
- **Fix:** `PinnedFile` hashes each 64 KiB block once, and every later pass stops before a block that differs, or at growth.
- **Rejected on paper:** An open file guards against renaming only. A spooled copy would put records in the temporary folder.
- **Cost:** One more reading of the bytes.
- **Test:** `DamagedFilesTest`. It fails without the check of blocks.
- **Script:** `leads_file_rewritten_during_load` exits 0.

Status: fixed
