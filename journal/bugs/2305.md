# 2305: A link's note was cut or lost

**Found by** a tester of 46065827, in Chromium. A note of 1,203 characters was saved as 1,000, and an unsaved one vanished with its view.

**Cause.** The link's form had its own field, with `maxLength`, and kept no draft.

**Fix.** It uses the field and the drafts of verdicts. The node refuses a long note, which stays in the field.

**Cost.** None.

**Test.** `LinkFormTest`.

Status: fixed
