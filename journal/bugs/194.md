# 194. A short GBK file was read as UTF-8

- **Found by:** a later tester of clients.
- **How it showed:** Two names were saved in other letters.
- **Cause:** Valid UTF-8 always overruled `--encoding`.
- **Fix:** Where that could be chance, with under eight different characters of two bytes each, the file is refused.
- **Rejected on paper:** Obeying for a single file would garble UTF-8 in scripts that always give the option.
- **Cost:** Such a file must be converted, or loaded without the option.
- **Test:** `DamagedFilesTest`. Not run on the old code.
- **Script:** The tester's script exits 0.

Status: fixed
