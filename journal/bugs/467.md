# 467. A `.txt` file was refused, even with `--office`

**How it showed.** `load` said that it was no `.csv` file, though the manual says that one file may have any name.

**Cause.** The extension chose the reader.

**Fix.** Under any name, a file that begins as JSON does is JSON, and any other is CSV. JSON Lines in a `.csv` file had lost their first record under `--row-numbers`.

**Tried or considered.** In a folder such files are still left out, or `README.txt` would be an office.

**Test.** `LoadCommandTest.oneFileMayHaveAnyName`.

Status: fixed
