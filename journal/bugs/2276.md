# 2276: With a remote copy, the profile `clusters` moves over a tenth

**Found by.** The tester of the manual. A first run on five voting hubs at two sites moved over 11% of the data, and 8.1% without `--remote-copy`.

**Cause.** `CopyLimits` grants each copy up to 4.5%, whatever their number, and does not count the result's copies to the voters.

**Fix.** None tried. A shared limit would leave more standbys unfinished after a first run, which is bug 2142.

**Test.** `RemoteCopyShareTest`, expected to fail. It shows only the first cause: the copies take 5.6%. Its rig has no voters, and moves 8.3% in all.

Status: open
