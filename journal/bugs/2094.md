# 2094. A long file of labels was refused as one overlong record

- **Found by:** a tester of 46065827.
- **How it showed:** `trial --labels` exited 9 for a file of a few MB. [2098](2098.md) is the same bug.
- **Cause:** Its reader never told `TextFile` that a row had ended.
- **Fix:** It reads through `CsvRows`, which does.
- **Cost:** None.
- **Test:** `LabelsFileTest.aFileMayBeLongerThanAnyRecord`.

Status: fixed
