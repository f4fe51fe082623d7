# 2095. A manifest stopped the load of Parquet files or workbooks

- **Found by:** a tester of 46065827.
- **How it showed:** `manifest.json` was taken for an office's records.
- **Cause:** Only text files counted as the neighbours of a manifest.
- **Fix:** All tables count, and manifests are set aside before an office's file is chosen.
- **Cost:** None.
- **Test:** `LoadBinaryFormatsTest.aManifestBesideParquetIsSkipped`.

Status: fixed
