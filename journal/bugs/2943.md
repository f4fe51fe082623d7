# 2943: While an office was away, a wrong fixed list had no notice and could be downloaded

**Found by.** The tester of the fix of 2628.

**How it showed.** Under a stricter threshold, one correction is undone and another is made. The partners' office dies as the run completes. The fixed list kept the first pair and lacked the second, with no notice, and its export succeeded.

**Cause.** The list waited only for records that were parted in that very run. Those that `LaterEdits` follows count as fixed or parted meanwhile.

**Fix.** A former finding says whether it may change, by the test that the leader uses to follow it. While the run is not carried, a list with such a record has the notice, and its download gets `NOT_READY`. The notice now says "may change", since the list can also shrink.

**Cost.** The log does not say which verdicts wait. So an office with such a record cannot download the list while any verdict waits for any office.

**Test.** `UndecidedFindingsTest.soItDoesIfAStricterSettingMayHideAnEdit` failed before the fix.

Status: fixed
