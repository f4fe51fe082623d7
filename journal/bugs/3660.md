# 3660. Under default settings, a dropped column counts as an edit

- **Found by:** reading the limits of [the fix for 3201](../findings-from-the-present.md).
- **How it showed:** An office dropped the surname from all its 21 records. Both findings of a confirmed pair were listed as fixed, and its entity ended.
- **Cause:** A record can lose only a column that a rule or role names (`Legibilities.namesColumns`). Where none is named, names do not count, and a correction often replaces all of a record's fields.
- **Fix:** None has been tried. The office would have to watch every column that it has, and tell a dropped one from a renamed one, which is harmless here. Rules that name their fields or roles do not have the bug.
- **Test:** `UnreadColumnsTest.norIfItDropsAColumnUnderDefaultSettings`.

Status: open
