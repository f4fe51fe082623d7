# 2324: Records' text broke the layout of a search

**Found by** a tester of 46065827, in Chromium. An Arabic kind reordered its row, and a long id ran across the page.

**Cause.** The kind was joined into one string, and headings did not wrap within a word.

**Fix.** The kind is isolated with `bdi`, and headings wrap anywhere.

**Cost.** None.

**Test.** `PageWordingTest`.

Status: fixed
