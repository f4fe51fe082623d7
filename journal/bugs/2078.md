# 2078. Half a file, with zeros for the rest, loaded with exit 0

- **Found by:** a tester of 46065827.
- **How it showed:** 500 records of 1,000 were saved, from CSV and from gzip.
- **Cause:** Since [433](433.md) and [469](469.md), zeros after a line break or a gzip member counted as padding.
- **Fix:** `TextFile`, which every reader of text uses, and `GzipStream` refuse zeros at the end, unless Ctrl-Z precedes them or `--zero-padded` is given.
- **Cost:** Padded files need the option.
- **Test:** `LoadFormatsTest.zerosAfterAWholeLineMayBeACutToo`; `DamagedFilesTest`.

Status: fixed
