# 346. After an accepted loss, `export gone` says `settings_changed`

**Found by** the tester of the core.

**How it showed.** A lost record was written again with other words, under its old sequence number. Its pair was gone, and the settings were blamed.

**Cause.** `GonePairs` compared sequence numbers across incarnations. It also called a lost record corrected if it was rewritten past the old cutoff, and a surviving one lost if it was deleted.

**Fix.** A record is lost if the night before named it past the last surviving write. Any other is explained as if there had been no loss.

**Cost.** None: the run's report has its losses.

**Test.** `GonePairsTest.aLossExplainsOnlyTheRecordsThatItTookWhateverIsWrittenAfterIt` has all three cases, and fails with the fix taken out. The tester's script exits 0.

Status: fixed
