# 2428. Codes under `"Lt. "0` lose their letters, and amounts under `0.00"円"` keep theirs

**Found by** the tester of upgrades and connectors.

**How it showed.** Lots with the ids `Lt. 10` to `Lt. 12` replaced the records 10 to 12.

**Cause.** Any currency's symbol with a small letter counted as money, even before a plain whole number. The signs of China, Japan and Korea were unknown.

**Fix.** There, only a few symbols that are nothing else count, such as `Rp` and `kr`. The three signs are added.

**Cost.** Other symbols before a whole amount without groups stay in the text.

**Test.** Rows of `CellFormatTest`, seen to fail without the fix.

Status: fixed
