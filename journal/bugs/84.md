# 84. `load` replaced another table, or undid later corrections, with exit 0

- **Found by:** the known issues of 0.4.0.
- **How it showed:** A second table with the same columns and ids replaced the first. A copied old file undid corrections.
- **Cause:** Both were seen, and only noted. Another table needed other columns too, and a newer time of modification counted as a decision to go back.
- **Fix:** Both are refused with exit 9. Times play no part. Under the same columns, a file is another table if most of the records that it shares ids with are unlike, and those are over ten or most of the office's.
- **Rejected on paper:** Counting only the records that differ would refuse a full export in which a few parcels were sold.
- **Cost:** A file of over ten thorough corrections needs `--force`. Up to ten records of another table with the same columns still pass, with a note.
- **Test:** `LoadGuardsTest`, `LoadFormatsTest.oldFilesDoNotUndoLaterChanges`. They fail with either refusal taken out.
- **Script:** `known_L6_load_overwrites_with_exit_0` exits 0.

Status: fixed
