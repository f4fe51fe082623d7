# 23. After a failed run, an office never lodged its position

- **Found by:** the tester of histories.
- **How it showed:** A rollback 200 s after a write went unseen.
- **Cause:** `CutoffMemory` took a cutoff for logged as soon as it gave it.
- **Fix:** Only a voter's answer says what is logged.
- **Cost:** If a cutoff has moved the logged position, the next report is refused once, and costs a check-in.
- **Test:** `LodgedPositionsTest.aCutOffOfficeGoesOn…`. Not run without the fix.
- **Script:** Holds.

Status: fixed
