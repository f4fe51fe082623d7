# 2117: Gone pairs blame the settings after the upgrade

**Found by.** A tester of 46065827.

**How it showed.** In the first run after the upgrade, the pairs of deleted and corrected records were gone as `settings_changed`.

**Cause.** The two runs' settings were compared with the tokeniser's revision.

**Fix.** They are compared as chosen. A pair whose records are unchanged is still put down to the settings.

**Cost.** None.

**Test.** `ReleasedFilesTest.aNewTokeniserRevisionIsNotBlamedForADeletion`. The tester's script waited for cluster version 3 exactly, so it was rerun with a copy that takes 3 or more.

Status: fixed
