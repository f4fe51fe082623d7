# 465. `--dates` passed over years of two digits

**How it showed.** `14/03/19` stayed as written, with no message, and did not match `2019-03-14`.

**Cause.** The century is unknown, and the check of look-alikes needed a whole date in the same column.

**Fix.** `--dates` refuses such a date until `--years-from` gives the century. `load` also names dates and amounts that its options left within other text.

**Tried or considered.** A fixed window, as spreadsheets have, would put a deed of 1925 in 2025.

**Cost.** `sync` refuses them too. See also [550](550.md).

**Test.** Rows of `LoadAmbiguityTest`.

Status: fixed
