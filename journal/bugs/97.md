# 97. The spelling options skipped key columns and nested values

- **Found by:** the tester of files and reports.
- **How it showed:** `000123/0007` was saved beside `123/7`, and a nested `NULL` stayed.
- **Cause:** `Columns` applied the options to top-level text only.
- **Fix:** They apply at any depth. `--strip-zeros`, which names columns, applies to keys; `--date-columns` did too, until [297](297.md). The others never change an id, and `load` says when they would have.
- **Rejected on paper:** Applying all to keys would turn the parcel `10-12-2001` into a date.
- **Cost:** Ids change for those who named a key column in `--strip-zeros`.
- **Test:** `LoadAmbiguityTest`. Seen to fail on 0.4.0.
- **Script:** `reports_cell_options_skip_keys_and_nested` exits 0.

Status: fixed
