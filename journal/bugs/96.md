# 96. With `--columns`, a semicolon file was cut at its commas

- **Found by:** the tester of files and reports.
- **How it showed:** The id was `P1;Vale`.
- **Cause:** The first delimiter that fitted one row won.
- **Fix:** The one that fits most of the first rows wins, and a tie is refused.
- **Cost:** None.
- **Test:** `LoadAmbiguityTest`. Seen to fail on 0.4.0.
- **Script:** `reports_headerless_wrong_delimiter` exits 0.

Status: fixed
