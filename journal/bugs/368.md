# 368. `--dates` rewrites parcel numbers beside look-alikes with a letter

**Found by** the fixer of `sync`, from a tester's lead about [90](90.md).

**How it showed.** `10-12-2001` beside `10-12-045A` was saved as a date, without a word.

**Cause.** Only three plain numbers counted as a look-alike.

**Fix.** Letters in them, and a fourth part, count too. `03-APR-2019` does not.

**Cost.** More columns need `--date-columns`. One with nothing but real days, or whose other values look nothing like a date, still cannot be told.

**Test.** `LoadAmbiguityTest`, two cases that were seen to fail without the fix. There is no script.

Status: fixed
