# 2912. `--dates` left dotted dates as written in cells without another date

**Found by** the tester of files, on real processes. Part of it came with the fix of [2770](2770.md).

**How it showed.** `03.04.19 10.15.00 GMT-05`, `03.04.19 24.00.00` and `03.04.19 Blatt 45` stayed as written. So did `Book 12 page 34, 03.04.19`, `as at 03.04.19` and the end of `03.04.2019-05.06.19`, and those without a note.

**Cause.** Any number, word and number passed for another date, even if it began within a date or time. `24.00.00` was no time. A find just after such a date, or after `at`, was surely a time.
The notes look at saved values, where the range had become `2019-04-03-05.06.19`, which has no find.

**First fix.** Whatever stayed as written and could be a day got a note, if the sample had it. `Book 12 page 34, 03.04.19` has the shape of `12 mag 34, 03.04.19`, so it still stayed, and true timestamps got the note too.

**Fix.** A find is a time if it ends a timestamp: a whole date, and then only spaces, a comma or a word such as `klo`. It is a date if its text has no other. All else is undecided, and `DottedFinds` judges it on every row as written.
If half of the finds after the same text can be no day, and none is surely one, the column has times there. If three and a tenth can be no time, and all can be days, `load` reads the file again as dates. Otherwise the file is refused, and `--dotted` settles it.
The first version decided only for times, and a tester found that it refused plain columns such as `geb. 23.08.04, gest. 30.06.14` (3859). `sync` still refuses those: a pass that follows a log would read the same row otherwise than a full one.

**Considered.** Refusing each undecided cell. That turns away an ordinary column of timestamps such as `03.04.19 10.11.12`, where about a fifth of the times are also days.
Every language's months from the JDK: a short month of one language is a word of another, and the error would be silent.

**Cost.** A file of a few such timestamps, all of which could be days, needs `--dotted times`. A pass of `sync --follow` sees too few rows to judge, so it leaves the value with a note, and the next full pass decides.

**Test.** `DatesInTextTest`, and rows of `LoadAmbiguityTest`. Seven rows that expected the note now expect silence for a timestamp, or give the option.

Status: fixed
