# 2063. `load` took a first record for the header, and a second header for a record

**Found by** a tester of 46065827.

**How it showed.** Three rows without digits or a header gave two records under `--row-numbers`. Two tables whose German header was repeated in English gave a pair of headers.

**Cause.** A first row counted as the header, and the next as a record, unless something showed otherwise.

**Fix.** `--row-numbers` needs `--header-line` or `--columns`. A row above the header is a title only if it cannot be a row of that table.
Where ids are words, the first row must now show that it is a record: by a digit, by a value that it shares with a row below, or by an id of one letter or of capitals like the others. Otherwise the refusal offers `--header-rows 2` and `--header-line N`.
Under a column that is called `id` or the like, the row is refused if its cell is such a word too, or a type, or the only capitalised one. Years in a second header no longer hide it.

**Tried or considered.** Refusing every title, or every table whose ids are words. Both refuse ordinary files, such as `id,who / first,Ann / second,Bo`.

**Cost.** Jobs with `--row-numbers`, with a title of two cells, or with a key of words and a first row without digits, stop once and need `--header-line`.

**Left.** A second header that has the marks of a record. In `id,Ort / Label,Town / Au,Ulm / Hang,Kiel`, the column is called `id`, no id has a digit, and `Label` is spelt like the ids and is no known word for one.
That is byte for byte an ordinary table of three records, so no reader can refuse the one and load the other. The same holds for a header that shares a value with a record, or has a digit above ids that are words. `--header-rows 2` reads them rightly.

**Test.** Rows of `LoadAmbiguityTest` and `aSecondHeaderAboveATableWithoutDigitsIsNoRecord`, seen to fail without the fix. `oneWhoseWordForIdIsLikeTheIdsNeedsItsOption` shows the way out.

Status: fixed where a reader can notice. The rest is in the [fault model](../../docs/promises.md#fault-model)
