# 258. Under `--row-numbers` a list of one column loses its first records

**Found by** the last tester of the clients.

**How it showed.** The first name with a comma was taken for the header, and the lines above it for titles.

**Cause.** The reading with one column counted only if no delimiter cut any row.

**Fix.** If the first line has no delimiter and the file also reads as one column, it is refused. `--delimiter` settles it either way.

**Cost.** A title that is not padded with delimiters needs `--delimiter` under `--row-numbers`.

**Test.** `LoadAmbiguityTest`. Seen to fail without the fix. The tester's script exits 0.

Status: fixed
