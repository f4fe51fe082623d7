# 298. `sync` of a nightly SQLite export stops if each has a folder of its own

**Found by** the tester of the last fixes to writes.

**How it showed.** With a link `current` that moves each night, every pass exited 9, and `--replaces` mended one night.

**Cause.** The folder is part of the [origin](64.md), and neither the message nor the changelog said so.

**Fix.** Both now name this case, and `--origin`, which settles it for good.

**Tried or considered.** Another folder at one path is also what a second container sees, so without the operator's word the pass must refuse.

**Test.** `SyncSqliteTest.aDatabaseThatItsOperatorNamedMayMove`. The tester's script exits 0 only with `--origin` added.

Status: fixed
