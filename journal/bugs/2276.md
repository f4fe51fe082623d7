# 2276: With a remote copy, the profile `clusters` moves over a tenth

**Found by.** The tester of the manual. A first run on five voting hubs at two sites moved over 11% of the data, and 8.1% without `--remote-copy`.

**Cause.** `CopyLimits` grants each copy up to 4.5%, whatever their number, and does not count the result's copies to the voters.

**Fix.** A cell's copies divide what the first run leaves of its tenth. Bytes about near-copies, which no limit can foresee, are charged once more for each copy. The tester's run now moves 9.1%, and its control 8.1%. The limit remains an estimate, and not a count of what the run has moved.

**Cost.** With short records or many near-copies, more of the remote copy waits for the next runs. The near one is finished when the run has ended.

**Test.** `RemoteCopyShareTest`, which was marked as expected to fail.

Status: fixed
