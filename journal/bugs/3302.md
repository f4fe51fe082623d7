# 3302. Suggested rules took real values for placeholders

- **Found by:** a tester of 6d017de1.
- **How it showed:** One owner called Na, or one at the postcode 2222, put that value under `none`. Strangers then paired, and a duplicate was missed.
- **Cause:** Any stock word or repeated digit counted, however few records had it.
- **Fix:** An office reports a value that may be real only with evidence from its column. All need six records of the sample, which is enough for a rare name such as Null, or for 99999. A common name such as Na also needs a count far above the column's usual ones, a spelling unlike its names, or a column that holds no text. Repeated digits need such a count, and no town that their records share. `n/a`, `unknown`, zeros and seven equal digits need nothing.
- **Also:** `Na Ho` and `Nan Ho` score 0.625 without any placeholder, so the script still failed under the stock rule of a birth date and 0.6 of the name. That rule now asks for 0.65.
- **Then:** Six records were too many to ask of `NULL NULL`: five such strangers in each of two offices gave 25 false pairs. A word that fills two columns of one record now counts at once, and `NA` from two such records. A column that repeats the other is no evidence.
- **What remains:** `none` holds for all of a rule's roles and offices. If one office writes `NA` for many postcodes, the name Na is void in the rules that use postcodes. An office of 0.6.0 still reports values without evidence.
- **Test:** `PlaceholdersTest.aValueThatMayBeRealNeedsEvidence` and `aWordThatFillsTwoColumnsOfARecordNeedsFewRecords`.

Status: fixed
