# 2477: A double click on Discard drops a second note

**Found by.** The tester of the page and access.

**How it showed.** With two unsaved notes, a double click on the first one's *Discard* dropped both.

**Cause.** The list was drawn again at once, and the next button moved under the pointer.

**Fix.** The button ignores the second half of a double click.

**Cost.** None.

**Test.** `DeliberateSavesTest.theSecondHalfOfADoubleClickDiscardsNothing`, which was written with the fix, and fails with that taken out.

Status: fixed
