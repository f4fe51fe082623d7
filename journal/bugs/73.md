# 73. `--zone +01:00` means one hour west

**Found by** the check of earlier reports.

**How it showed.** An instant was written at -01.

**Cause.** PostgreSQL reads such text as POSIX does.

**Fix.** An offset is passed as an interval, and other POSIX forms are refused.

**Cost.** Values change for those who gave an offset.

**Test.** `SyncPostgresTest.anOffsetIsEastOfGreenwich`. It fails without the fix. `reports_postgres_zone_offset_inverted` exits 0.

Status: fixed
