# 2821: Typing on after ticking Replace saves a verdict

**Found by.** A tester of the page.

**How it showed.** An auditor began a note, ticked *Replace*, and typed on. A `d` saved *duplicate* in place of the colleague's verdict.

**Cause.** The box took the focus, and is no field, so letters acted as the page's keys.

**Fix.** The focus returns to the note, if it came from there or the note has text. Ticking the box and then pressing a key still works without a note.

**Cost.** With a note, Esc must come before such a key.

**Test.** `DeliberateSavesTest.aNoteGoesOnAfterReplaceIsTicked` failed before the fix.

Status: fixed
