# Leads about writes and `sync`

| Lead | Outcome |
|---|---|
| `SourceEndpoints.loaded` accepts any sequence | [A bug](bugs/223.md) |
| Users under `--row-security` share a source's name | The cause of [64](bugs/64.md), and mended with it |
| A batch of `load` or `sync` lands late | The cause of [16](bugs/16.md): every batch takes a fencing token |
| A passing fault of the database exits 2 | [A bug](bugs/204.md) |
| `--replaces` with a broken pass | The register remembers what was replaced, so the next pass finishes without the option. For records of 0.4.0 it was [a bug](bugs/254.md) |
| Two passes of one source overlap | [A bug](bugs/255.md) |
| PostgreSQL's array of a domain over `bytea` is not refused | No bug. It is saved as the database's own text, in hexadecimal, and nothing is garbled |
| `--table order`, or `--table Deeds` in PostgreSQL, fails | `order` is mended with [474](bugs/474.md). `Deeds` is `deeds`, as in SQL, and the message shows the quotes |
| "Every call is safe to repeat", yet a late attempt can land after the next write | It no longer does under a token or a later attempt, nor once its client has left or a later write has overtaken it. What remains has [no fix](bugs/16.md) |
| A repeat of a write that was saved, but not answered, lands on another client's | [A bug](bugs/2420.md) |
| Revoking `pg_control_system()` changes the origin | No bug. The pass changes nothing, and one with `--replaces` goes on |
| Passes that are longer than their cron interval restart each other | No bug. A pass restarts only because another has ended well, and gives up after three readings. A restarted pass now counts from its last reading, where it had set the source's time back. `SyncSqliteTest.aPassThatANewerOneOvertook...` fails with that taken out |
| A chunked write without a token saves nothing until 5 MiB or its end | Meant. Release 0.4.0 promised nothing about lines before the answer. Under a token they are saved as they come |
| A long bulk write without a token whose client has left | [A bug](bugs/340.md) |
| Two overlapping passes both get through the last check | [A bug](bugs/367.md) |
| `--dates` rewrites `10-12-2001` beside `10-12-045A` | [A bug](bugs/368.md) |
| The `sync` of 0.4.0 ends with a stack trace at a new node | The changelog was wrong, and now says so. It fails at its first call and changes nothing. At a node with no source yet it makes one good pass, and the new `sync` then names that source for `--replaces`. The node cannot tell it from other programs that use the same calls |
| `ALTER SCHEMA RENAME`, or a replaced function, during a PostgreSQL pass | [A bug](bugs/412.md) |
| A user who may not read `pg_locks` gets exit 4 | Meant. Release 0.4.0 passed there, but without that view no pass can tell a [refilled table](bugs/325.md) from an empty one. Nothing is changed, the message names the view, and the manual and the changelog name the right |
| A chunked upload got 503 on a cold node | Not repeated: six of 300,000 lines passed on a node that had just started, at a load of over 180. With the node paused for 3 s, one got it beside a clerk of one of its records, and passed when sent again; alone or beside other records it passed. That is the cost of [320](bugs/320.md) |

## After the tests of 46065827

- The limits for a slot were session settings, which a pool would pass on. They now last for one transaction. Behind PgBouncer 1.18 in transaction mode, no setting leaked, but passes failed over a prepared statement: [2801](bugs/2801.md).
- Users with `ed25519` or `sha256_password` cannot follow, since the log's library lacks those logins. It is no bug: tried with `ed25519`, the pass names the method, changes nothing and exits 2. The manual states it.
- A cloned machine that keeps its name and id passed for its original: [2434](bugs/2434.md).
- Under `--remote-tables`, a refill that spanned both readings was not seen: [2590](bugs/2590.md).
