# 2970. A reader went on with a result's file that was known to be damaged

**Found by** a failure of `ResultStoreTest.aSegmentThatRotsWhileItIsHeldOpen…` in CI.

**How it showed.** A byte of a mapped segment changed, and a reader that already held the file never got an error.

**Cause.** Only the files in the store's map had their pages' checks expire. Once another caller found a file damaged, it left the map, and its holders trusted their old checks for good.
That test changes the file and then sets its time back. We infer that a look at the file fell between the two.

**Fix.** The store expires the checks of every file that anyone still holds.

**Cost.** A weak reference for each open file.

**Test.** `ResultStoreTest.soItIsOnceAnotherReaderHasFoundItDamaged`, which failed without the fix, and with the same message.

Status: fixed
