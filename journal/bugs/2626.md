# 2626: An erased note returned from an edited draft

**Found by.** The tester of clients.

**How it showed.** An auditor added words to a note that an admin had just erased. The page spoke only of a changed verdict, and *Replace* saved the erased text again.

**Cause.** The fix of [2466](2466.md) looked for an erasure only after a 409, and only if the note was unchanged.

**Fix.** The page looks before each save too. It says so, takes the erased text out of the draft, and keeps what was added.

**Cost.** If the old text itself was edited, the auditor is told, and must take it out.

**Test.** `DeliberateSavesTest.norIfWordsWereAddedToIt`, which fails with the fix taken out.

Status: fixed
