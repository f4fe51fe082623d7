# 2260. A workbook's amounts with decimals kept their currency

- **Found by:** the tester of the fixes to load and sync.
- **How it showed:** `0.00 "Ft"` gave `1250.00 Ft`, with exit 0.
- **Cause:** The fix of 2068 let units stay beside fractions, and told them from currencies by a short list.
- **Fix:** `Currencies` takes each country's symbols from ICU's locale data. Letter case counts, so `Ft` goes and `ft` stays. One Latin letter after a number always stays.
- **Tried or considered:** Dropping all text beside decimals, as before 2068. That loses `ha` and `Lot`.
- **Cost:** A quarter of a second of processor time, once, in a load whose formats have letters. A spelling that ICU and our few additions lack stays in the text, as in a CSV export.
- **Test:** Rows of `CellFormatTest`.

Status: fixed
