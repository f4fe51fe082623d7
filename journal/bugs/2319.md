# 2319: A small window hid an answer, or the tabs

**Found by** a tester of 46065827, in Chromium. A check's answer lay below the window, and signing in scrolled the tabs away.

**Cause.** Only notices were scrolled to, and every arriving pair was, even the first.

**Fix.** A check scrolls to its answer. The first pair leaves the page where it is; a key still brings the records into view before it counts.

**Cost.** None.

**Test.** `CheckPageTest` and `SmallWindowTest`.

Status: fixed
