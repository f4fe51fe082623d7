# 28. An office that is upgraded before the voters takes itself for a copy

**Found by** the tester of the operator's tools.

**How it showed.** It refused writes, reads and backups until the voters followed.

**Cause.** A missing file `home` counted as another machine. No folder of 0.3.0 has one, nor has a new data disk.

**Fix.** A folder with a roster and no home is at home where it first starts. The home is noted on the mirror too.

**Cost.** One small file more. A copy made from a folder of 0.3.0 is found out only once it reaches a node.

**Test.** `HomeMachineTest`. It failed with the fix taken out. `operator_upgraded_office_refuses_its_records` exits 0.

Status: fixed
