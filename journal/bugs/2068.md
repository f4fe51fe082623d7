# 2068. Amounts kept groups and currency that their format spelt out

- **Found by:** a tester of 46065827.
- **How it showed:** `1 250 003 kr` and `,12,50,004` were saved, and two of five pairs were lost.
- **Cause:** Every format of digits and literals counted as a code.
- **Fix:** `NumberLayout` takes a format for an amount if it has groups of optional digits, a currency sign, or a currency's word without leading zeros. Units and other words stay, for fractions too.
- **Cost:** Such cells are saved otherwise than before. Where they are ids, the old records must be deleted. The words are a list, so one that it lacks stays in the text, as it does in a CSV export.
- **Test:** Rows of `CellFormatTest`.

Status: fixed
