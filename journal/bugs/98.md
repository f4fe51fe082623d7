# 98. The advice for one stray byte garbled a UTF-8 file

- **Found by:** the tester of files and reports.
- **How it showed:** `RenÃ©e` in all other rows.
- **Cause:** One bad byte made the whole file count as the stated encoding.
- **Fix:** A file that is UTF-8 in part is refused, with a line of each kind. The first message says that `--encoding` is for whole files.
- **Rejected on paper:** Any valid sequence as evidence would refuse `Fuß“` in windows-1252, and much GBK.
- **Cost:** In a multi-byte encoding, a minority of UTF-8 lines is not noticed.
- **Test:** `DamagedFilesTest`. It fails without the refusal.
- **Script:** `reports_one_bad_byte_garbles_file` exits 0.

Status: fixed
