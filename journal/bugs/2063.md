# 2063. `load` took a first record for the header, and a second header for a record

- **Found by:** a tester of 46065827.
- **How it showed:** Three rows without digits or a header gave two records under `--row-numbers`. Two tables whose German header was repeated in English gave a pair of headers.
- **Cause:** A first row counted as the header unless it was like the rows below. Likewise, narrower rows above a cell such as Idaho's `ID` counted as titles.
- **Fix:** `--row-numbers` needs `--header-line` or `--columns`, and the guess is deleted. A row above the one that names the id column is a title only if it cannot be a row of that table; otherwise the refusal names `--header-line N`. A first record whose id is a word for an id, such as `Key`, is refused as a second header.
- **Tried or considered:** Refusing every title. A title of one cell above a row that names the id column has only one reading, and one `--header-line` serves a whole folder, whose files differ.
- **Cost:** Jobs with `--row-numbers`, or with a title of two cells at the table's width, stop once and need `--header-line`. **Still open:** a second header without digits, above a table without digits and with no such word, loads as a record. A valid file has the same bytes, so only `--header-rows` can tell.
- **Test:** Rows of `LoadAmbiguityTest`, and for the remainder `aSecondHeaderAboveATableWithoutDigitsIsNoRecord`.

Status: open
