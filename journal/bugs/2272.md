# 2272. A worklist is refused for a field that few records have

**Found by** the tester of the manual.

**How it showed.** Columns that were filled in 5 of 3,000 rows gave exit 3.

**Cause.** A name that a sample of the list lacked was taken for a mistyped one.

**Fix.** The check goes on, sample by sample, and refuses only after it has seen the whole list.

**Cost.** A rare or mistyped name delays the export by up to 15 s. If the list cannot be read in that time, a mistyped name gives empty columns.

**Test.** `ExportEndpointsTest.aWorklistTakesFieldsThatOnlyOnePairHas`.

Status: fixed
