# 3711. A backup of old disks passed for checked

**Found** while fixing [3002](3002.md).

**How it showed.** An office on old disks reached the voters, but neither witness of its last write. It gave a backup without `--unchecked`.

**Cause.** The backup asked whether the office might write. With two witnesses of three it may before it has heard any, since they would refuse a fork.

**Fix.** A backup waits for complete evidence, as every read does.

**Test.** `CatchingUpTest.soDoesOneThatReachesTheVotersButNoWitnessOfItsLastWrite`.

Status: fixed
