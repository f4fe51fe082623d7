# Whose a record is

## Problem

`sync` deleted every record under its prefix that had no row: 300 of another table, and 400 that row security hid, both with exit 0. `load` overwrote another table
with the same ids, and an old folder undid later corrections. A run was complete while an office's `sync` had been failing for days.

## What a source may delete

Only the last was built.

| Option | Why not |
|---|---|
| Records whose fields are the source's columns | Two years' tables have the same columns |
| A field in each record that names its source | It survives any restore, but changes every stored record, and what users read back |
| A list of ids, kept by `sync` | 32 MB of hashes for 4 million records, and untrue after a restore that `sync` cannot see |
| **Ranges of sequence numbers, kept by the office** | A source alone under its prefix has one range. A record that somebody else rewrites leaves the range by itself. The office sees its own restore when it starts, and cuts the ranges there |

Every way to lose this memory errs on one side: a record stays, and each pass says so. A source's name is a hash of its URL, query and prefix, so that nobody has to choose one.
An edited query is therefore a new source. It takes over by itself if it has most of the old one's records, unchanged.

## What a load may replace

Writing an id again must replace the record with no option, so the guards look for evidence, not for replacements.

- **Old files** are known by a digest of their bytes and options. They are refused only if they would change something, and have not been saved since.
  Refusing by content alone would stop someone who corrects a file back to what it was. Skipping them silently was rejected: `load` exits 0 only if the office has the files' records.
- **Another table** has both other fields and other words. Either sign alone is an ordinary day: renamed columns, or thorough corrections.
  A second table with the same columns therefore still overwrites the first, with a message.

## SQLite's files

A read-only connection to an idle database in WAL mode creates `-wal` and `-shm`, and cannot remove them. Opening it for writing would remove them afterwards, but needs
a right that a reader should not have, and the application's user could still be shut out during the pass. `immutable=1` creates nothing and takes no lock.
Writers go to the `-wal` file, so only a checkpoint can spoil the reading, and that changes the file's time.
