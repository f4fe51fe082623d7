# 360. After `voter restore`, every run can wait for an office that has dropped old versions

**Found by** the tester of the operator's tools, in a random history of procedures. Release 0.4.0 has it too.

**How it showed.** Each run failed at its deadline, with "retention has dropped the history". Only deleting that office's `work` folder helped.

**Cause.** A quiet office is not prepared again, so its working files still began at the backup's latest run, whose cut its store had since dropped. They fitted the restored log, and nothing read that cut until an owner asked.
The office then prepared again, and kept the same files.

**Fix.** An office keeps its working files only if its store still has each of their cuts.

**Cost.** That office sends all its signatures again, once.

**Test.** `RestoredVotersTest`, which failed before the fix. The tester's script holds.

Status: fixed
