# 2261. Under `price`, `250 000 Ft` did not agree with `250000`

- **Found by:** the tester of the fixes to load and sync.
- **How it showed:** A complete run missed eight of eight pairs, each in another currency.
- **Cause:** The fix of 2086 kept every word that a short list of currencies lacked.
- **Fix:** A word is left out if it is in a symbol or name of a currency, in English or a language of its country, or is one or two letters beside a currency's sign. Multipliers that are spelt alike, such as `K` and `mn`, stay. Their list was compared with ICU's compact numbers.
- **Tried or considered:** Keeping only known multipliers. One that the list lacked would give false pairs again.
- **Cost:** Each process spends about 0.9 s of processor time on ICU's names, at the first price with a word that is no code. Revision 2 was not released, so it changed in place.
- **Test:** Rows of `RoleReaderTest.eachRoleHasOneSpelling`.

Status: fixed
