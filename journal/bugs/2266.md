# 2266. Ordinary tables were refused over their header

- **Found by:** the tester of the fixes to load and sync.
- **How it showed:** Exit 2 for a title above columns named for years, for `Printed:` and a date above a blank line, and for a first record with the id `NO`.
- **Cause:** The checks for 2063 looked only at a title's width and at the id's spelling.
- **Fix:** A row with fewer values than the header is a title if a blank line lies between them, or if it has one cell and the ids have digits. A cell of as many capitals as the ids below it, such as `NO` or Idaho's `ID`, counts as one of them.
- **Tried or considered:** Skipping every row with fewer values. A record with empty cells above a misplaced header would be lost.
- **Cost:** A title of several cells directly above the header still needs `--header-line`. A second header `ID` above ids of two capitals, in a table without digits, falls under what is open of 2063.
- **Test:** Rows of `LoadAmbiguityTest`.

Status: fixed
