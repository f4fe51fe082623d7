# 2265. A negative number got the text of its format's positive section

- **Found by:** the tester of the fixes to load and sync.
- **How it showed:** `-+5`, `-5.00 Dr` and `-33.5°N`.
- **Cause:** Without conditions, the first section served every value, and since 2068 its text stayed beside fractions too.
- **Fix:** Where that section has text, each value takes its own section. Text that differs, such as `Cr`, stands for the minus. Otherwise the minus is written, since a colour cannot be saved.
- **Cost:** None.
- **Test:** Rows of `CellFormatTest`.

Status: fixed
