# Following a database by its log

## The problem

Every pass of `sync` read the whole table and listed the whole office. With no change at all, that took 72 s and 2.6 GB of reading at 4 million rows, an average office, under one snapshot.

## The design

The log gives only keys. The rows are then read by the usual `SELECT` with a `WHERE`, so there is one way to read a value, and a key that comes twice costs only a lookup.
A pass has a scope: everything, or some keys. The office takes the new position with the good pass, and the slot is moved to it at the start of the next pass. So no local file has to be reconciled, and the crash between the two needs no code of its own.
Every doubt widens the scope to everything. That is always right, and only slow.

| Option | Why not |
|---|---|
| Debezium's engine | It brings Kafka Connect, its own offsets and schema history, and a second reading of values |
| Values from the log | A second copy of the dialects' getters, zones and encodings, and unchanged long values are not in the log |
| The streaming protocol of PostgreSQL | It needs a connection that answers keepalives through a full pass of half an hour. The SQL functions need none. They decode again from the slot's `restart_lsn` at each pass, which costs the server more while a transaction stays open |
| A publication with only the key's columns | The application's updates would fail if the replica identity later gained a column |
| The office keeps the URL, so that `--forget` needs none | An admin's command would connect to an address, with a password file, that any writer had chosen |

None of these was built, so they have no figures.

## Traps

- **A commit is in the log before a snapshot sees it.** While a synchronous standby is away, that lasts. The pass would read the old row and move on. It now waits for the table's writers whose commit it has decoded.
  Where a part of the log is passed over unread, nothing tells such a writer from a long transaction. Waiting for all of them would stop `sync` for as long as one is open. So the position lists them, and one that ends without a later commit means another full pass.
- **A crash undoes asynchronous commits whose rows were read,** and a restored copy gives the same places in the log out again. Comparing places finds neither. So any restart means a full pass, which covers a failover too.
- **Two keys can give one id.** `7` and ` 7` do, and `007` under `--strip-zeros`. Deleting one row would have deleted the other's record. A full pass notes how the keys are padded, and later passes look each key up in each padding.
  Matching on a trimmed column would have scanned the table at every pass.
- **Rows change with nothing in the log** when a label of an enum is renamed or a partition is attached. A digest of the catalog finds those. It has the rows' `xmin`, so a publication that was narrowed and put back shows too.
- **Making a slot waits for every open transaction.** It now gives up after a time that doubles, and full passes go on meanwhile.
- **The scheduled pass sees rows that are newer than the log it read,** so in a busy table it would always report differences. It reads the log once more before it judges them.
- **Two passes of one source can overlap,** and the older row can land first under the source's own name. So a pass skips its own writes at the office only if the sequence numbers show that nobody else wrote.

## MariaDB and MySQL

The library is Debezium's `mysql-binlog-connector-java`, 240 KB. Each pass connects, reads to a place, and hangs up, so it needs no server id.

- **The plan was to read up to `binlog_snapshot_position`, but only MariaDB has that.** MySQL's end of the log can lie past a commit that waits for a replica. Locking reads would wait behind long transactions, and `performance_schema.log_status` needs `BACKUP_ADMIN`.
  `gtid_owned` lists just those commits to any user, so MySQL needs `gtid_mode`. Both ways are tested with a semi-synchronous commit that hangs.
- **The library reports an event that it cannot decode, and goes on,** and it swallows a listener's exceptions. A reading therefore counts only if it arrives at its end with no failure.
- **It decodes the rows of every table, and turns dates into instants.** A small reader of row events skips other tables, and keeps a date's three numbers.
- **A log that is reset uses the same names and offsets again.** The position has the time at which its file was begun.
- **An XA transaction logs its rows when it is prepared,** and only a statement when it commits.
- **`sql_log_bin = 0` cannot be seen at all.** So [only full passes count](bugs/2048.md) for a run.

## What it costs

[The benchmarks](following-the-log.md#benchmark-following-a-database) have the figures. The lag is the pause and little more. The CPU meets its must and misses its goal of a fiftieth of a core.
A pass is about 16 calls to the office and two connections to the database, on code that runs too seldom to be compiled soon. On a busy machine, the compilers took 60% of the CPU in the first 100 s, and the rest was about 55 ms a pass.
Kept connections and fewer calls would lower that, and were not built: the default pause is 30 times as long.

## An unchanged row in a plain pass

At a million rows, in turn on an idle machine, 0.5.0 took 26.3, 25.7 and 35.3 µs of CPU a row, and this took 22.4, 19.2 and 17.7. So a small table is **still near the 18 µs that was to be fixed**. At 4 million rows it takes 12.3; 0.5.0 was not timed there.

The steps were timed once each, on a busy machine, at a million rows:

| Step | µs a row | Of which the working thread |
|---|---|---|
| 0.5.0 | 25.4 | |
| With the [faster making of records](faster-loading.md) | 17.8 | 11.0 |
| 200 records in a statement, owners as numbers, and one walk over a row | 15.9 | 9.4 |
| Not kept: only the quick compiler | 18.1 | 15.7 |
| Not kept: less inlining, before the third step | 15.6 | 10.7 |

The last three ran with the serial collector, which by itself changed nothing. Less inlining saves only compiling, and its cost to a large table was not measured.
The guess was that the scratch database dominates, but it has about a fifth of the samples. The rest is spread over the driver, writing JSON and parsing the office's list.
A mapped hash table could save that fifth, but would write all over a file of gigabytes on a small machine.

## Benchmark: following a database

[The method](outside-count.md#benchmark-method) gives the machine and the terms.

    scripts/bench-sync 4000000 2

The table is in PostgreSQL, with 12 columns and about 600 bytes a row, on an idle AMD EPYC with 32 cores. In one run of two minutes, `sync --follow --every 2s` met 50 changes a second, a tenth of them deletions. The office then equalled the table.

| At 4 million rows | Measured | Must | Goal |
|---|---|---|---|
| Lag of the slowest 5% | 2.2 s; the worst was 2.5 s | 10 s | 3 s |
| Rows read for each change | 0.89 | 2 | 1.1 |
| Cores that `sync` uses | 0.082 in the first minute, 0.042 in the second | 0.1 | 0.02, **missed** |

Without `--follow`, a pass that finds no change took 48 s there, and 12 µs of CPU a row. At a million rows it took 17.7, 19.2 and 22.4 µs a row, since compiling costs the JVM about 6 s at any size. MariaDB and MySQL were not timed.
