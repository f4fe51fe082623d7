# 2085. An outline with two decimals counted as words

**Found by** a tester of 46065827.

**How it showed.** Two flats with one outline in metres were a pair.

**Cause.** No syntax tells such corners from a list of amounts, so the tokeniser counts them. `load` at most named the column, from a sample.

**Fix.** `load` and `sync` refuse a column in which any record has eight decimal numbers in a row, if such numbers give over half of its tokens. The message offers `--exclude` and `--number-lists`.

**Tried or considered.** A note, which saved the column all the same. Dropping them in the tokeniser, which would drop amounts too. Refusing all text with many decimals, which would refuse descriptions by metes and bounds; those keep the note.

**Cost.** A table with such lists stops once. A program that writes through the API gets the tokeniser as documented.

**Test.** `LoadAmbiguityTest.coordinatesThatWouldCountAsWordsAreRefused`, seen to fail without the fix.

Status: fixed
