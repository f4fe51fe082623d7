# 479. In a small window, the notice of a newer run is out of view

**Found by** using the page of 0.5.0 in a window of 1366 by 650.

**How it shows.** The page scrolls by itself to bring the records into view. The notice of a newer run and the band of an interim result then lie above the window, and the auditor goes on judging the old run.

**Cause.** Both were part of the banner, which scrolls. Only the list of unsaved verdicts stuck to the top. The browser tests ran in a window 1,400 pixels high.

**Fix.** All that concerns the whole page is in one strip that sticks: the band, accepted losses, news of runs, and unsaved entries. Scrolling allows for its height, and so does the check that a key's pair is in view.
Any other notice is scrolled to when it appears, by one observer rather than at each place that makes one. That covers "That was the last cluster", which lay above the window beside a long list. A cluster's notices now stand right above its records, so that both fit.

**Considered.** A limit on the strip's height, with its own scroll bar. That would hide notices again, so only the unsaved entries have one. The news shares a line, and all losses share one notice.

**Cost.** The strip takes room from the records while there is something to tell.

**Test.** `SmallWindowTest`, at 1366 by 650.

Status: fixed
