# 2822: An assignee who is chosen by keys is dropped without notice

**Found by.** A tester of the page.

**How it showed.** An auditor chose an assignee with the arrow keys, and went on without *Save assignee*. Nothing was saved, and nothing said so.

**Cause.** The choice lived only in the menu.

**Fix.** It is a draft like a note. It is listed once the cluster is left, and is in the menu again on return.

**Cost.** None.

**Test.** `DeliberateSavesTest.andWhatTheyChoseIsListedUntilItIsSavedOrTakenBack` failed before the fix.

Status: fixed
