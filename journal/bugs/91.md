# 91. `--key` and `--id-column` were dropped for a JSON file whose first record lacked the field

- **Found by:** the tester of files and reports.
- **How it showed:** Flats were saved twice, under two ids.
- **Cause:** The first record alone chose the fallback to `id`, in silence.
- **Fix:** Every record must take its id from the same fields. A missing part of a key is empty, but some record must have it. The fallback needs another file of the load to have the column, and is noted.
- **Rejected on paper:** Dropping the fallback would break the manual's first example.
- **Cost:** JSON loaded alone under an `--id-column` that it lacks needs `--id-column id` too.
- **Test:** `LoadAmbiguityTest`, seen to fail on 0.4.0, and `DamagedFilesTest`.
- **Script:** `reports_json_key_option_ignored` exits 0.

Status: fixed
