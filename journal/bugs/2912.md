# 2912. `--dates` left dotted dates as written in cells without another date

**Found by** the tester of files, on real processes. Part of it came with the fix of [2770](2770.md).

**How it showed.** `03.04.19 10.15.00 GMT-05`, `03.04.19 24.00.00` and `03.04.19 Blatt 45` stayed as written. So did `Book 12 page 34, 03.04.19`, `as at 03.04.19` and the end of `03.04.2019-05.06.19`, and those without a note.

**Cause.** Any number, word and number passed for another date, even if it began within a date or time. `24.00.00` was no time. A find just after such a date, or after `at`, was surely a time.
The notes look at saved values, where the range had become `2019-04-03-05.06.19`, which has no find.

**Fix.** No other date begins within a dotted number or a time, and `24.00.00` is a time. Whatever stays as written and could be a real day is named, unless `PM`, a zone or the like follows it.

**Cost.** A true time such as that of `03.04.2019 10.11.12` gets the note too, since `03.04.2019 05.06.19` looks the same. Three rows of `LoadAmbiguityTest` expected no note there, and now expect it.

**What remains.** `Book 12 page 34, 03.04.19`, `UR 1987, 03.04.19` and `as at 03.04.19` stay as written, with the note if the sample has one. They have the shapes of `12 mag 34, 03.04.19`, `Mai 1987, 03.04.19` and `at 03.04.19`.
Only lists of every language's words would tell them apart, and a wrong guess would turn a time into a date. No such list was tried.

**Test.** Thirteen cases of `DatesInTextTest` failed without the fix. `aBookAndPageAreNoOtherDate` is marked.

Status: open
