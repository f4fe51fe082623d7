# 2466: An erased note returns from an open page

**Found by.** The tester of the page and access.

**How it showed.** An admin erased a note. Its author changed the finding on a page that was still open, and so saved the note again.

**Cause.** Erasing notes left the subject's revision as it was.

**Fix.** It raises the revision. On the 409, the page drops the erased text and says why.

**Cost.** A subject whose notes were erased before has another revision after the upgrade, so one conditional write may get 409.

**Test.** `DeliberateSavesTest.anErasedNoteIsNotSavedAgainFromAnOpenPage` failed before the fix.

Status: fixed
