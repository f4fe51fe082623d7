# 255. Of two overlapping passes of a source, the older can undo the newer

**Found by** the fixer of the clients, from a lead.

**How it showed.** The older pass wrote a row that had been deleted since, after the newer had ended. Both exited 0.

**Cause.** The guard spares newer versions, but a pass that finds nothing to do leaves none.

**Fix.** A pass looks at the register before it writes, and the register [checks again](367.md) as it ends. If another pass of its source has ended meanwhile, it starts again.

**Tried or considered.** If a new pass cancelled the old, a table that takes longer than its cron interval would never be read.

**Cost.** One more call in a pass. An overtaken pass may still write an old row before it starts again; if it is killed then, that stays until the next pass.

**Test.** `SyncSqliteTest.aPassThatANewerOneOvertookLeavesNoOldRow`. Seen to fail without the fix.

Status: fixed
