# 2092. `check` refused an indented draft with a list

- **Found by:** a tester of 46065827.
- **How it showed:** It advised `--all-rows`, which it lacks.
- **Cause:** Drafts were read with the defaults of `load`, which doubt a file of one object.
- **Fix:** An object with an id is a draft, and refusals lose the advice on options that `check` lacks.
- **Cost:** None.
- **Test:** `UnsavedRecordsTest`.

Status: fixed
