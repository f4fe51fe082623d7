# 2367: An error ends a cell's thread, and the run waits for good

**Found by.** A tester of 46065827, in the code.

**Cause.** `CellWorker` survived only one kind of `Error`. A fault in a mapped file is an `InternalError`. The owner then went on reporting its last progress.

**Fix.** Every `VirtualMachineError` counts as a failure, after which the work begins again or the cell moves. `PeerCalls`, `Sender` and `RunDriver` had the same gap. A `LinkageError` already ends the process.

**Test.** `StandbysTest.aHeadGoesOnAfterTheErrorOfAMappedFile`, which failed before.

Status: fixed
