# 2080. Rows of a file of labels vanished

- **Found by:** a tester of 46065827.
- **How it showed:** With ditto marks in six of seven rows, four labels were used.
- **Cause:** `LabelsFile` had a bare CSV parser of its own, and took any short row for one without an answer.
- **Fix:** It reads through `CsvTable`, with the checks of `load`. Every row must name its pair. `--ask` also refuses a gzipped file, to which it used to append plain text.
- **Cost:** Some malformed files are now refused.
- **Test:** `LabelsFileTest.noRowVanishes`.

Status: fixed
