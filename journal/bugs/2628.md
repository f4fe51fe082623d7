# 2628: Under a stricter setting, a finding does not follow later edits

**Found by.** The tester of histories.

**How it showed.** A confirmed record is corrected, and so fixed. The threshold rises above its confirmed score, and the correction is undone. It stayed fixed. A retirement in place of the threshold does the same.
The other way round, a record that the threshold has parted was in no list even after a later correction.

**Cause.** Whether a setting or an edit has parted a record was decided in the run in which it stopped matching. No result has it after that, so nothing led the leader to its later edits.

**Fix.** While a run's terms may hide a lapsed confirmation's pairs, the leader asks the offices whether its records' tokens differ from the run before. If so, `LaterEdits` compares both nights under the confirmed rules, and logs a match that has ended or returned. It uses the facts and calls that were there, so no format changes.
A record whose partners' offices have gone is fixed by its deletion. An erasure counts from the next run.

**Considered.** To decide anew from the present tokens alone would need them all in every night, and could take a new revision of the tokeniser for a correction.

**Cost.** Each such record costs its id and 16 bytes under each confirmed rule in every night, until the settings are back or its run is forgotten, after 1,000 runs. The leader also reads those histories each night. Neither was measured.

**Test.** `ShrunkClustersTest.norIfItsCorrectionIsUndoneUnderAStricterSetting` and `aRecordThatASettingHasPartedIsFixedByALaterCorrection` failed before the fix. On real processes, with a restart in between, the undone correction left the list only with it.
Two tests had the bug in their expectations. `FindingsTest.recordsThatWerePartedAndThenReopenedCanStillBeFixed` left a deleted record unlisted, and `VerdictModelTest` kept every unpaired record fixed. It now demands that a pair follows each such edit.

**What remains.** A correction that is undone after the partner's office has retired stays fixed. Nobody has the partner's tokens, and the verdict's digest is of both records together. `aCorrectionThatIsUndoneAfterItsPartnerHasRetiredIsNoFix` is expected to fail.
By reading only: if an office goes away just after a run, that night's edits are missed if the run before is no longer kept when it answers. See also 2940 to 2944.

**Since 0.7.0** `LaterEdits` is gone, and [a finding follows from the present](../findings-from-the-present.md). That record is no longer paired, as `office_retired`, and the test passes.
The tests that demanded a fix by an edit under stricter settings now demand "no longer paired" there, and the fix once the settings are back.

Status: fixed
