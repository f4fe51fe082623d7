# 2089. An office was left out if its `OFFICE.parquet` was a folder

- **Found by:** a tester of 46065827.
- **How it showed:** The load noted a skipped file, and exited 0.
- **Cause:** The check for unread files of an office passed over all folders.
- **Fix:** A folder with an office's name and a known extension is refused.
- **Cost:** Its parts must be loaded one by one.
- **Test:** `LoadBinaryFormatsTest.anOfficesFolderOfPartsIsNotPassedOver`.

Status: fixed
