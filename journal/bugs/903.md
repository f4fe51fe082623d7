# 903: A search misses a number between the dots of a reference

Status: fixed

**How it shows.** `4512` does not find `REG.2019.4512`, in a field or an id. No release had this.

**Cause.** The tokeniser reads `2019.4512` as one number.

**Fix.** A record also has the words that it would have with a space for each such dot. A letter before the digits, or a second dot, tells it from a decimal mark. Only those records are tokenised twice.

**What else was considered.** Cutting tokens at dots would miss `4510`, since a fraction loses its last zeros, and `25` would find every `1.25`.

**What stays.** A bare `2019.4512` is a number, and is found only whole.

**Tests.** `OfficeSearchTest.aReferenceIsFoundByANumberBetweenItsDots`.
