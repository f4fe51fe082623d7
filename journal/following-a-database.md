# Following a database

## Problem

`sync` must see adds, changes and deletions, miss no row whose transaction commits late, resume after a crash, and recover when the office is restored
from an older backup.

## Options

Only the last was built; the others fail on their own terms.

| Option | Why not |
|---|---|
| A watermark on `updated_at` or a serial | The value is taken before the commit, so a slow transaction lands below the mark. An overlap only makes that rarer. Deletions are never seen |
| Triggers or logical replication | Exact and cheap, but each database needs its own, with rights to change it, and neither follows a query. A forgotten slot fills the office's disk |
| Compare all rows with digests saved by the last pass | The saved digests describe what was sent, not what the office has. A restore, another writer, or a crash before the save makes them untrue |
| **Compare all rows with digests that the office lists** | It reads everything on both sides, each pass. Both are in one building, so no thin link carries it |

With no state, late commits, crashes and restores are one case: a difference that the next pass finds.

It could not tell its own records from others, so [the office now remembers that much](own-records.md).

## Plan, then send

Sending while reading would need no temporary file, but the guard could then only stop deletions. A wrong table with ids 1 to N replaces an office
as surely as an empty one deletes it. It would also add enough records for the next pass to take the old ones for under a tenth, and delete them.
So the differences go to a temporary SQLite database first. This also ends the source's transaction before the office is asked to write.

## Cursors

PostgreSQL's driver silently reads a whole result into memory unless auto-commit is off, the result is forward-only, a fetch size is set, and the query
is a single statement (its manual, "Getting results based on a cursor"). A user's query is therefore wrapped as a subquery. A test holds this without
measuring memory: its query fails at row 5,000, and the repeated id in row 2 must be reported first.

## Numbers

4 million rows with random ids, from a view in PostgreSQL 15, `-Xmx64m`. One run each, on a shared 32-core machine with a load average of 35 to 115.

| Pass | Time | Peak resident memory | Temporary file |
|---|---|---|---|
| First load | 201 s | 305 MB | 3.1 GB |
| No change | 152 s | 292 MB | ids only |

In stack samples about half of the comparison is look-ups in the temporary database. A hash table would remove most of that, but grow with the rows.

## Commits

The chosen design is `bdeeb27`. The others were never built, so have none.
