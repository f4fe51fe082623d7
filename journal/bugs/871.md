# 871. A workbook's days before March 1900 were loaded as other days

- **Found by:** loading the same dates from three programs, before the feature's release.
- **How it showed:** From XlsxWriter, 1850-06-15 became 1850-06-14. From LibreOffice 7.4, 1900-01-01 became 1900-01-02, and 1550-06-15 became 1550-06-25. Day 0 of any date system became `00:00:00`.
- **Cause:** One way of counting was guessed for all. XlsxWriter and openpyxl differ by a day before 1900, and both name Excel as the writer.
- **Fix:** Such a date is refused, with its cell. January and February 1900 load if the workbook names Excel, since 1900-01-01 is a common placeholder. Excel's day 0 is `1900-01-00`, as it shows there; XlsxWriter also writes a timestamp of 1900-01-01 so.
- **Of the same kind:** 24:00 in a time's format became 1900-01-01, and the format `00.000` lost its leading zeros. In Parquet, DuckDB's `infinity` became a day of the year 5881580.
- **Cost:** Older deeds need their dates as text, or a CSV file. Reading them by the writer's name would be a guess about each of its versions.
- **Tests:** `LoadBinaryFormatsTest.aDayThatProgramsCountDifferentlyIsRefused` and `CellFormatTest`.

Status: fixed
