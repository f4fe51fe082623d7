# Reading files

## Check first, or send as it is read

A bad line must leave no doubt about what was saved. Sending as the file is read leaves half a file loaded, and finds a repeated id only after it has
replaced a record. A wrong id column would so collapse many records into few, and lose their pairs. `load` therefore reads an office's files twice.

One office, 1 million `regional` records, store and mirror, on a shared 32-core machine:

| Design | Load average | Check | Send | Records a second |
|---|---|---|---|---|
| One thread parses, 1 MB batches (one run) | 17 | 9 s | 19 s | 35,000 |
| **All cores parse, batches up to 4 MB** (four runs) | 26 to 43 | about 4.5 s | about 16 s | 49,000, 49,000, 47,000, 35,000 |

The check now takes a fifth of the time. Only one batch is ever under way, so that what is acknowledged is a prefix of the file.
Fixed 4 MB batches failed the full-disk test: the office saved part of the first batch, and nothing was acknowledged. Batches now double from 256 KB.

## Finding a CSV header

Counting delimiters in the first lines is a guess that titles, quoted commas and decimal commas all upset. The id column has to be named anyway,
so the header is the first row that has it under one of the three delimiters. That one rule also passes over titles.

Its first form had a hole: in a file with no `id` column, a row of data with the state `ID` passed for the header.
A row above the header that is just as wide now stops the load.

Taking the first column as the id when none is called `id` was rejected. A row number or a surname would pass, and the next day's file would replace the wrong records.

## Bytes that are not text

A strict decoder throws a buffer ahead of the parser, where the line is unknown. The decoder instead puts a lone surrogate, which valid text never has,
and the line that holds one is refused.

## What rewritten samples showed

Three samples were saved again in 140 ways, as spreadsheets, editors and people do. Delimiters, marks, line ends, titles and empty rows were all read right.

| Finding | Outcome |
|---|---|
| A row of totals loaded silently as a record | Two offices' footers made a pair, so a last such row is now left out, with a note. One that may be a record is [refused](bugs/89.md) |
| A zero byte was blamed on the encoding | It has its own message |
| Trailing spaces in a `.deletes` file | They count, since an id may have them. The report of ids not found says so |
| Other spellings of dates and amounts give other tokens | They now [give one token](canonical-values.md). `01/02/2024` cannot be read without a guess, and gets a message |

## Commits

One parsing thread is `2f66337`, and fixed 4 MB batches `a7306fe`. The header rule with the hole last stands in `74d9f39`. Sending as the file is read was never committed.
