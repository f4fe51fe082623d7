# 2883. A workbook's number lost its unit if its format had groups

**Found by** the tester of clients.

**How it showed.** `#,##0" m²"` gave `1250`, while `0" m²"` gave `1250 m²`.

**Cause.** Only a code kept the text around its digits. A format with groups, a fraction or an exponent lost all of it, as if it were a currency.

**Fix.** These keep their text too, unless it is a currency, is only punctuation, or belongs to a scaled number, as in `#,##0,"K"`.

**Cost.** Such cells are saved otherwise than before. Where they are ids, the old records must be deleted. A currency's word that `Currencies` lacks, or one Latin letter after the number, now stays beside groups too, as in a CSV export.

**Test.** Rows of `CellFormatTest`. Eight failed without the fix. Four older rows had never run, since a row that begins with `#` is a comment. They now run, and pass.

Status: fixed
