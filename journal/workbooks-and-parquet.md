# Workbooks and Parquet

## The problem

`load` refused both, and an export to CSV is where dates turn round, zeros go and long numbers become `1.2E+17`. They must give the records of the same table in CSV, with all of `load`'s guards.

## Libraries

Only the chosen ones were built with. The others were not measured.

| Format | Option | Why, or why not |
|---|---|---|
| Parquet | parquet-java, or DuckDB | One brings Hadoop's classes, and the other a whole database |
| | Hardwood. Chosen | 1.8 MB, and 3.3 MB for Snappy and LZ4. It reads through an interface, so each range is checked against the pinned file. Brotli was left out |
| Workbooks | Apache POI | It formats numbers and would let the shared strings lie on disk, but is many times larger |
| | fastexcel's reader. Chosen | 0.6 MB with its XML parser |

Its source shows what fastexcel leaves to us. It checks no checksum and no size, so `Archive` does. It formats no number, so `CellFormat` does. It keeps all shared strings in the heap, so memory grows with a workbook's distinct text.
It refuses dates that are stored as ISO text, which Excel's usual format does not use. And it cannot tell a formula without a result from one whose result is empty, so a sheet with either is read a second time: see [1020](bugs/1020.md).

## Design

- A sheet has titles, totals and second headers. So it is written once as text with tabs, and the CSV reader does the rest. That also spares each later pass the XML. Parquet has a schema, and goes straight to `Columns`, as a database's rows do.
- A cell is its value, and not what Excel shows, which rounds, drops centuries and depends on the country. A format counts only where it adds something: that a number is a date, its zeros, its prefix.
- We guessed that Parquet streams in little heap. But a row group was fetched whole, and one of 77 MB crashed a heap of 128 MB. Now both formats reserve their share first: four such files load in 400 MB, and in 128 MB they are refused in a second.
- A folder that had `north.xlsx` beside `north.csv`, or `notes.xlsx`, used to load. So those are still skipped.

## Checks

- A million rows from pyarrow and from XlsxWriter, loaded over their CSV, changed no record.
- Twelve of Lyme's own workbooks were compared with openpyxl's reading: 62,193 cells. Of 23 rows that differed, the five looked at had an `_x000C_`, which openpyxl leaves undecoded.
- Writers disagree on days before 1900. One from openpyxl came back right, and one from XlsxWriter a day early.

[The benchmarks](faster-loading.md#benchmark-loading) have the times.

## Reading workbooks without fastexcel

### Problem

fastexcel caused bugs [2061](bugs/2061.md), [2072](bugs/2072.md), [2081](bugs/2081.md), [2087](bugs/2087.md), [2088](bugs/2088.md) and [2091](bugs/2091.md).
We already read a workbook's XML a second time, for what it hides.

### Options

We expected Apache POI 6.0.0 to replace both it and `CellFormat`. Its streaming reader, `XSSFSheetXMLHandler`, was tried on the bugs' workbooks, and on 62 formatted cells beside LibreOffice 7.4.
It was right on a table's formats, rows without numbers, ISO dates and a workbook without styles. It was wrong on these, among others:

| Input | Wanted | POI |
|---|---|---|
| A Strict workbook | Its cells | Refused |
| An inline string with a phonetic guide | `横浜` | `横浜ヨコハマ` |
| A formula without a result | A refusal | No cell |
| 43558 under `[=0]"";yyyy-mm-dd` | `2019-04-03` | `[=43558]` |
| 43558 under a Japanese era's format | A date | `43558.0` |
| 7 under `"P-"General` | `P-7` | `7.0` |
| 915 under `00:00` | `09:15` | `0915:` |
| `1.234567890123456e+16` | All 17 digits | 15 digits |

So we would have kept our own handler of cells and our own formats, on top of 11 MB of POI's jars.

### Choice

`Parts` streams the XML with Aalto, the parser that fastexcel used, out of Commons Compress's zip. `Contents`, `SheetRows` and `StoredCell` read the few elements that hold values, once.
A cell that cannot be read goes into the sheet's copy with its reason, so it refuses the file only if it would be loaded.

Both readers were given the 47 test workbooks of readxl. Cells differed only in three with indented runs, and in one with a formula that lacks its result. Those with several sheets were only refused alike.
