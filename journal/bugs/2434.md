# 2434. A cloned machine's `sync` deletes its original's records

**Found by** a tester of 46065827.

**How it showed.** Two databases at one loopback URL or SQLite path, on machines with one host name and machine id, were one origin.

**Cause.** A clone copies every fact that an origin rests on; see [64](64.md).

**Fix.** A clone gets other network cards, by which a copied node is known too. Where the database is on the machine that runs `sync`, the office's register notes that machine's cards before the first write. A pass with other cards changes nothing, and names the `--replaces` that accepts them. A URL with the machine's own name or address counts too.

**Considered.** In the records' tag, the cards would cost a write of every record, and an earlier release's `sync` would refuse afterwards.

**Cost.** A new first card needs one pass with `--replaces`. Containers with a fixed host name now need `--origin`, like other containers.
Whoever gives a clone its original's cards or `--origin` has declared it the same machine, and no program can tell.

**Test.** `SyncSqliteTest.aClonedMachinesDatabaseDeletesNothing`, which failed with the comparison in `CloneGuard` taken out: the record 3 was deleted. That was tried only after the fix had been committed. It had only overwritten the file on one machine, which is what a nightly export does. It now also gives the original other cards.

Status: fixed
