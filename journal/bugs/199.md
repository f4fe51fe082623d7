# 199. `--kind deed` leaves out the pairs whose kind is written `Deed`

**Found by** the second tester of clients.

**How it showed.** One pair of two, and exit 0.

**Cause.** Filters compared kinds exactly, while rules fold letter case.

**Fix.** Filters fold as rules do (`Kinds`), and the page offers one spelling of each.

**Cost.** None.

**Test.** `FiltersTest`. It was not run against the old code. The tester's script exits 0.

Status: fixed
