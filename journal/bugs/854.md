# 854: A search misses a name beside an apostrophe

Status: fixed

**How it shows.** `Okonkwo` does not find the paired record "Chinedu Okonkwo's heirs", nor `Angelo` "d'Angelo". That reads as "no duplicates". No release had this.

**Cause.** The tokeniser drops an apostrophe and joins its two sides.

**Fix.** A record with `'` or `’` also has the words that it would have with a space there. Only those records are tokenised twice.

**What stays.** Numbers and dates are found whole or by the pieces between `-` and `/`. So `731` misses `00731`, and `March` misses a value that is just `14 March 2019`.
Every value and every word of 48 rows of four public files found its record.

**Tests.** `OfficeSearchTest.aNameIsFoundBesideAnApostrophe`.
