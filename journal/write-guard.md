# The write guard, and a version's source

This replaces the ranges of [Whose a record is](own-records.md).

**The store checks a write's conditions as it commits.** `WriteGuard` holds them, and the writer's thread is the only place where no other write can come between.

**Order needs a token, and not a sequence number.** A write that changes nothing is acknowledged, and a late one must not undo it, but the log has no trace of it. So the `Fence` keeps, in memory, the token of each record's last write while an older token is open.
What it forgets, it refuses, and a client that is still there takes a new token. A batch that loses twice goes in halves, so writers of the same records all finish.

**What a client has seen needs a position.** `after` spares newer versions, and `mark` shows a rollback, after which sequence numbers mean other writes.

**A source is in the log's entry.** Any file beside the log can be older or newer than it, and is in no backup. A record that is already equal to its row gets a claim: an entry that takes a sequence number and makes no version, so runs have nothing to do again.
Compaction folds claims into the versions. The index needs about a bit for each version.

**Nothing is taken over by likeness.** An edited query and a second table with the same rows look the same, so the operator says which it is.

**What 0.4.0 stored** is [no longer read](one-owner-for-an-id.md). Until 0.6.0 it was used for a source's first good pass, which claims its records and deletes those whose rows went meanwhile. The ranges can be wrong, so they are dropped if the store has gone back or has ever accepted a loss,
if two sources of a file had the same name, or if under half of their records have a row. A record that stays for that reason is counted in the pass's message.

## Costs

- Release 0.4.0 refuses to open a log with such entries, and leaves it unchanged.
- The first pass after the upgrade sends every row. With 300,000 rows of PostgreSQL on a busy machine, it took 13.0 s, and the next 9.8 s; a pass of 0.4.0 took 8.2 s. Each was timed once.
- Of two passes of one source that overlap, the one that ends last [starts again](bugs/255.md).
