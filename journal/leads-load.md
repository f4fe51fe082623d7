# Leads about `load`

| Lead | Outcome |
|---|---|
| A file that is swapped by renaming during a load skips the guards | A bug: [193](bugs/193.md) |
| A batch that was given up lands late | A bug: [207](bugs/207.md) |
| A last row with the id `SUM` is dropped as a footer | Part of [89](bugs/89.md). With words in it, it is a record; with only figures, it is refused |
| A title that is just the id column's name is taken for the header | Refused now, like [95](bugs/95.md) |
| A feature's id hides `properties.id` | Part of [105](bugs/105.md) |
| A `.jsonl` line with an `id` and a list of records is saved as one record | A bug: [2425](bugs/2425.md) |
| Under `--row-numbers`, a JSON object keyed by ids is saved as one record | Mended: it is refused, as rows of `LoadAmbiguityTest` show |
| `31/12/9999` or two-digit years are refused under `--dates` | No bug. Beside real dates they look just like the parcel `10-12-0045`. The message names `--date-columns`, under which they are saved as written |
| Some first rows are refused under `--row-numbers` | No bug, since each may be a title. `--all-rows` or `--columns` settles it, and the message now names the second. A header with unnamed columns above fuller rows must be given names |
| An empty `.csv.gz` loads with exit 0 | [A bug](bugs/286.md) |
| Gzip that is padded with zeros is refused | No bug. A download into a file of full size that broke off between two members looks the same |
| A last row `Gesamtsumme` or `Gesamtergebnis` is saved | Mended with [89](bugs/89.md), and for other languages [2421](bugs/2421.md) |
| `--exclude id` leaves a feature's property `id` | No bug. Beside the feature's own id it is the field `id (2)`, and is left out under that name |
| `export worklist --fields` takes no `\,` | No bug. That escape is for the lists of `load` and `sync` |
| Samples that were saved again in 188 ways: CSV, also under `--row-numbers`, and JSON Lines | None was misread. Refused were a Markdown fence, a row of units, JSON that is not valid, and under `--row-numbers` rows of metadata and a header of two rows |
| Checking 200,000 rows in an upgraded office took 42 s, and loading them 3 s | No step grows faster than the file: 50,000, 200,000 and 800,000 rows took 20, 47 and 119 s, each once on a busy machine. The office reads each record by its id, as it did in 0.4.0, whose check of 200,000 took 67 s there |
| Nightly loads and old files, once the log has been compacted | Two offices of 10,000 records took seven generated nights without an option, the last after a compaction, and five old days in reverse order changed nothing. In an office of 600, a night of three new ids then needed `--new-files`, since they may have been deleted; the changelog says so |
| An old packed file has other ids after the upgrade | [A bug](bugs/413.md) |
| A CSV file's tail is zero bytes | [A bug](bugs/433.md) |
| A second table of the same width loads as records, header included | A bug: [2421](bugs/2421.md) |
| `--decimal-comma` makes `192168100200` of `192.168.100.200` | A bug: [2422](bugs/2422.md) |

## After bugs 2061 to 2098

These reports had no script, and were judged from the code alone.

| Report | Outcome |
|---|---|
| Under roles, ` +0100`, `O´Brien`, `&amp;` and `mailto:` prevent agreement | Mended with [2079](bugs/2079.md) |
| `trial --ask` spoils a gzipped file of labels | Mended with [2080](bugs/2080.md) |
| A line with an `id` and a page of records is saved as one record | A bug: [2425](bugs/2425.md) |
| `--dates` leaves dates within text | A bug: [2423](bugs/2423.md) |
| A mistyped `--exclude` gets only a note in JSON of under 1,000 records | A bug: [2424](bugs/2424.md) |
| `09:05:00.000000000` does not match `09:05:00` | A bug: [2432](bugs/2432.md) |
| Paths do not reach into Parquet's structures, and `24:00:00` refuses a Parquet file | A bug: [2426](bugs/2426.md) |
| A stray cell in column XFD makes a load slow | Only slow, and bounded: a sheet that spans over 250 million cells is refused with the column |
| A miscount after a lost answer | Only the summary's count, and only if others write the same records meanwhile. The load now says so: see [890](bugs/890.md) |
| The limit of 4 GiB | A larger workbook is refused by name, which a test shows. None just below it was tried |
| An empty `.csv` loads with exit 0 | Meant. The released manual allows it, `sqlite3` writes such a file for no rows, and neither reading has a record to save or delete. It is named |
| A new office has no map, and so no tokens under a rule by roles | The user's choice: the manual says so, and `"*"` maps all other offices |
| A byte order mark in the file of sources | Mended with [2234](bugs/2234.md) |
| Running out of heap | A bug: [2776](bugs/2776.md) |
| What the digests of lines and ids cost | Three loads of 60,000 rows took 6.8 to 7.7 s of processor time without them, and 7.8 to 8.3 s with them. With the ids summed in the first reading, they took 7.3 to 8.4 s |
| `--salvage` without a backup may forget which files were loaded | Not shown. A file whose last load is cut off is still known by the note of its lines, which stays behind once anything else has been written: see `LoadGuardsTest.aFileIsStillKnownOnceASalvageHasCutOffItsLastLoad`. A further note was tried, and dropped since that test passed without it. By the code, only a file whose own writes were given up is forgotten, and it must then be loaded again |
| A formula's saved result may be stale | A bug where the workbook says so: [2777](bugs/2777.md) |
| Under `--years-from`, DB2's `2019-04-03-10.11.12` is saved as `2019-2010-03-04.11.12` | Seen before the fix of [2770](bugs/2770.md). It now stays as written: a row of `LoadAmbiguityTest` |
| `03.04.2019 - 05.06.19` keeps its second date as written, with no note | Refused since the second fix of [2912](bugs/2912.md), until `--dotted` says which it is |
| A workbook's `# #/8` made `3/8` of 3 | A remainder of [2884](bugs/2884.md), now mended: a row of `CellFormatTest` |
| Under a format with a unit, -1250 can be saved as `(1250 m²)` or `1250 m²-` | No bug. It is saved as the cell shows it, and as the sheet's own CSV would have it |
| `грн.`, `Pts`, `Esc.`, `Sk`, `DH`, `Php` and `ريال` stay beside an amount, as if they were units | No bug. The same holds here, and the manual says that a number keeps its unit |
| A number under General in Indonesian, `Umum`, is saved as a date | A remainder of [2880](bugs/2880.md), now mended |
