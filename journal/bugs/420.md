# 420. An assignment carries a verdict to text that nobody judged

**Found by** the tester of verdicts and access. Release 0.4.0 has it too.

**How it showed.** A pair was confirmed, a field that did not count was edited, and the pair was assigned. Once that field counted, the verdict and its note held on the new text, and clerks had findings.

**Cause.** An assignment was a word of its own, which repeated the verdict with the basis of the run on show. The fix of [274](274.md) kept the earlier word, but did not limit the copy.

**Fix.** An assignment that repeats a verdict only gives that word its assignee. The events are as they were, and are read otherwise.

**Considered.** Logging the assignment with the verdict's basis. It would then belong to the judged run's rules, and a verdict of 0.4.0 has no basis.

**Cost.** The assignee now shows wherever that verdict does. An assignment that 0.4.0 saved is not marked as one, and still counts as a verdict of its own.

**Test.** `AssignmentsTest.itCarriesNoVerdictToAFieldThatWasEditedUnseen`, which failed before the fix. The tester's script exits 0, also with one change of settings.

Status: fixed
