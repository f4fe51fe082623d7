# 3942. Entities stayed whole after their pairs had gone

- **Found by:** `UpgradeTest` and `SimulationTest`, whose edits each bring a new field. It was in no release.
- **How it showed:** An entity had records that nothing tied together.
- **Cause:** A write that emptied a rule's column and added another passed for a [renaming](../findings-from-the-present.md), so the record was set aside as unread.
- **Fix:** A column that is still there, but empty, is an edit.
- **Test:** Those two, which failed before.

Status: fixed
