# 2862. After a change of prefix, `sync` says nothing of the old records

**Found by** the tester of the clients, on 03db51f4.

**How it showed.** With `--id-prefix` and `--replaces`, the office had each row twice. The old source left `status`, and runs still reported a pair of a deleted row.

**Cause.** A pass passed over all records outside its prefix. The released manual said that they stay, and that sentence had been dropped.

**Fix.** The office counts the live records that a replaced source wrote, from its log. While there are any, it counts as absent, and `status` says why. `sync --forget OLD` keeps them, `--delete-records` deletes them, and another source can take them. A source that replaces the heir inherits the list of replaced sources.
Nothing new is stored, so the rule also holds for records that 0.6.0 left behind, and for those that a restore brings back.

**Considered.** Having the pass delete them, or refuse. A source that is split into two prefixes needs them to stay until the second has passed. A note in each pass's output was the first fix, and nobody reads a service's output.

**Test.** `SyncSqliteTest.aNewPrefixKeepsTheOfficeAbsentUntilTheOldRecordsAreDeleted` and the three after it. They replace a marked test that had the pass itself delete the records.

Status: fixed
