# 88. Stray quotes swallowed rows if a comma among them had a space after it

- **Found by:** the tester of files and reports.
- **How it showed:** Five rows became three records.
- **Cause:** Every `, ` was taken for prose, and one line of another width ended the check.
- **Fix:** A quoted cell is refused if its first and last lines, or most, could be rows. It passes as prose only if a space follows each of its commas, the file does not write its delimiters so, and its quote does not stand alone.
- **Rejected on paper:** Refusing every such cell would refuse ordinary addresses of two lines.
- **Cost:** More well-formed files need `--quotes strict`.
- **Test:** `LoadAmbiguityTest`. Seen to fail on 0.4.0.
- **Script:** `reports_ditto_marks_swallow_rows` exits 0.

Status: fixed
