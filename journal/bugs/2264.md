# 2264. Codes lost letters that spell a currency

- **Found by:** the tester of the fixes to load and sync.
- **How it showed:** The flat `Top 12` and the room `RM 101` were saved as bare numbers, also as ids.
- **Cause:** Any currency's code or symbol, in any letter case, made a format an amount's.
- **Fix:** Letter case counts. Capitals before a number are money only if the format also has cents, groups or a currency tag.
- **Tried or considered:** Refusing such cells. Keeping what the sheet shows loses nothing.
- **Cost:** `"EUR "0` gives `EUR 1250`, as its CSV does. The role `price` reads that as 1250.
- **Test:** Rows of `CellFormatTest`.

Status: fixed
