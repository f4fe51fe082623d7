# 99. `--escapes` dropped a cell whose text was a backslash and N

- **Found by:** the tester who followed up leads.
- **How it showed:** The field was missing.
- **Cause:** Commons CSV compares with the null string after it has undone escapes.
- **Fix:** `\N`, `\v` and `\0` are undone before the parser sees the line.
- **Cost:** None.
- **Test:** `LoadAmbiguityTest`. Seen to fail on 0.4.0.
- **Script:** `leads_escapes_drop_a_backslash_n_cell` exits 0.

Status: fixed
