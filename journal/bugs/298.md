# 298. `sync` of a nightly SQLite export stops if each has a folder of its own

**Found by** the tester of the last fixes to writes.

**How it showed.** With a link `current` that moves each night, every pass exited 9, and `--replaces` mended one night.

**Cause.** The folder is part of the [origin](64.md), and neither the message nor the changelog said so.

**Fix.** Both now name this case, and `--origin`, which settles it for good. The first refusal remains.

**Why it stays a refusal.** Take tonight's export in a new folder, and another town's database that a second container mounts at the same path. Each pass sees the same machine, URL and table, another folder, and rows that partly differ.
The first must delete the records that lack a row, and the second must not. SQLite's file has no identifier that an export would keep.

**Tried or considered.** Taking the folder that holds the link would serve `current`, but not a folder that is renamed into place, and would merge containers whose image links to a mount. A share of equal ids is what two towns' serial numbers have too.

**Cost.** Such a job is refused once, and then needs `--origin`, with `--replaces` for one pass.

**Test.** `SyncSqliteTest.anotherDatabaseAtTheSamePath...` checks the advice, and `aDatabaseThatItsOperatorNamedMayMove` the option. The first fails with the fix taken out.
The first tester's script still exits 1, since it follows only half of the advice. Another tester's exits 0: it starts without `--origin`, allows one refusal that changes nothing, follows the advice, and checks four nights.

Status: fixed
