# 417. Writes that an office took before `voter restore` passed for lost ones

**Found by** the tester of the operator's tools. It is [345](345.md) without a cut link.

**How it showed.** All voters were lost, one with its records, which came back from an older backup. It took writes between the voters' empty start and their restore. `accept-loss` said "from write 4 to write 4", and the next interim result had three false pairs.

**Cause.** The emptied log knew no position, so it confirmed every write, and the office held to that under the restored log.

**Fix.** A check-in names the log's last restore. An office notes that of the log which confirms its writes, and the lowest position that its disks began with (`ConfirmingLog`). If a log with another restore finds a loss, only the writes up to that position count as surviving.

**Considered.** Counting only kept cutoffs would overstate every ordinary loss ([405](405.md)). Distrusting a log that knows no position would do so for a new office, and a mark in memory would not outlast a restart.

**Cost.** A small file on both disks, written at the first check-in and after a restore. Check-ins with a restored log are up to about 150 bytes longer.
If an office that kept its disks is found to have lost writes just after a `voter restore`, or goes back to a snapshot from before one, the loss is stated from the disks' first start, which is usually write 0.

**Test.** `UnconfirmedWritesTest.norDoThoseThatEmptiedVotersConfirmedBeforeTheirRestore`, with an empty store and with restarts too. The tester's script and its control exit 0.

Status: fixed
