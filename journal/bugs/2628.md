# 2628: Under a stricter setting, a finding does not follow later edits

**Found by.** The tester of histories.

**How it shows.** A confirmed record is corrected, and so fixed. The threshold rises above its confirmed score, and the correction is undone. It stays fixed. A retirement in place of the threshold does the same.
The other way round, a record that the threshold has parted is in no list even after a later correction.

**Cause.** Whether a setting or an edit has parted a record is decided in the run in which it stops matching. No result has it after that, so nothing leads the leader to its later edits. Both cases end once the confirmed settings are back.

**What a fix needs.** None was tried, for lack of time. While its terms differ from the confirmed ones, the leader must ask each run's offices for the tokens of every lapsed confirmation, and log only a change.

**Test.** `ShrunkClustersTest.norIfItsCorrectionIsUndoneUnderAStricterSetting` and `aRecordThatASettingHasPartedIsFixedByALaterCorrection` are expected to fail.

Status: open
