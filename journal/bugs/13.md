# 13. A run does not name a counted field that has vanished

**Found by** the tester of the core.

**How it showed.** A column was renamed, its pairs went, and no run named the field.

**Cause.** The census only ever took fields off its list of missing ones.

**Fix.** It keeps one live version for each named field. When that dies and no new record has the field, it looks through the older ones. `owner (2)` now counts for `owner`, as it does for the tokeniser.

**Tried or considered.** A count for each field would need the text of dead versions, which an erasure removes.

**Cost.** One pass over the log's blocks when such a version dies, and once after the upgrade.

**Test.** `OfficeInputsTest.aRunNamesAFieldOnceItsLastRecordHasLostIt`, which fails without the fix. `core_vanished_field_is_not_named` exits 0.

Status: fixed
