# 342. One mistyped date stops every pass of `sync`

**Found by** a tester of the clients. The fix of [253](253.md) caused it.

**How it showed.** Under `--dates dmy --date-columns filed`, one `04/13/2019` in 5,000 rows made every pass exit 2 and save nothing. The message advised the option that was already given.

**Cause.** `sync` had the check of `load`, for which one date in the other order is proof of a wrong order. A file can be edited, but the operator of `sync` may only read the database.

**Fix.** In named columns, `DateOrderCheck` counts the dates that fit only one order, as the source has them. A few strays stay as written and are named by id. If they put the order in doubt, the pass still changes nothing. `load` no longer advises an option that it has.

**Tried or considered.** Skipping the row would keep a good record out of the runs, though its date's token is right as written. Counting the saved text would take dates that the source has with the year first for proof of the order.

**Cost.** A pass parses each cell of a named column twice more. A column in which no date proves the stated order is still stopped by one stray, until it is corrected or converted in a query.

**Test.** `SyncSqliteTest.aStrayDateInANamedColumnIsNamedAndStaysAsWritten`, seen to fail without the fix, and `aNamedColumnWhoseOrderIsInDoubtChangesNothing`. The tester's script exits 0.

Status: fixed
