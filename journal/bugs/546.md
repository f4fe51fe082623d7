# 546. Some second headers still became records, and some records were refused as one

**How it showed.** `No,Address line 1` above `A7,1 Oak St` was saved, as was an English header in a Bulgarian table without digits. A small file that began with `A1,Ann,exempt,pending` was refused.

**Cause.** [462](462.md) weighed all columns alike. One name with a digit made the row a record, and two words above numbers made it a header, whatever its id.

**Fix.** The id decides first: one that is numbered like those below, or random and as long, makes a record, and a word above ids with digits makes a header. Next, a row in only Latin letters is refused between a header and rows in other letters. A value that recurs below counts for a record.

**Tried or considered.** Refusing a first row that several offices share. That is just what a true pair looks like in small files.

**Cost.** No sound rule tells the rest, so these pass for records: a translation in the same script above a table without digits; one that is the only row; one with a figure, such as a year; and under `--row-numbers`, one above a single record without a number.

**Test.** Rows of `LoadAmbiguityTest`.

Status: fixed
