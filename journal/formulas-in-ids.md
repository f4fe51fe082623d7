# Ids that are formulas

**The problem.** An office chooses its own ids, and `pairs > pairs.csv` put `=1+1` or `=HYPERLINK(...)` where a spreadsheet runs it. `--format spreadsheet` existed,
but an option is no protection. Scripts, on the other hand, rely on exact ids from the same command.

| Option | Verdict |
|---|---|
| Quote such ids | Exact for every CSV reader, but quotes are only CSV's syntax: the cell's content is still a formula |
| Refuse such ids when they are written | Loses records, and stores hold them already |
| Stop with an error at the first one | One office could stop every nightly script |
| Make `spreadsheet` the default | Changes every id that starts with `(`, `_` or `-`. One in 64 base64url ids starts with `-` |
| Always guard true formulas | Small, but a program that reads the stream would get an id that no office has |
| **Guard true formulas, when no format is named and the output is a file** | Chosen |

A pipe is read by a program, and gets exact ids. A file is what people open. There only an id that could compute or call something gets an apostrophe: it starts with `=`,
or with `+`, `-` or `@` and goes on with more than a name or number, or with a cell or a difference such as `12-34`. An id that already has apostrophes before such a start gets one more, so no two ids become one.
The same goes for a sign after a separator inside an id, since [a spreadsheet may split there](bugs/117.md).
Standard error says so when it happens. `--format csv` is exact wherever it goes, and so is `/v1/pairs`.

**What it costs.** A script that saves the plain output to a file, and has such ids, must add `--format csv`. A file made through a pipe, as by `| tee` or `ssh`, is not
guarded unless `--format guarded` is given. The page's exports are for spreadsheets, and always use the strict form.
