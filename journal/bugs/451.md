# 451. A new cluster was founded at cluster version 1

**Found by** reading the code.

**How it showed.** A cluster of 0.5.0 stayed at version 1 until every founder had checked in. While one had not enrolled, all fixes behind version 2 were off: the check of late changes, the comparison of the voters' states, and the delivery of revoked credentials.

**Cause.** The first entry took its roster from the founding file, which has no version. The version then rose as in an upgrade, where a member that has not been heard may run an old release.

**Fix.** The entry that [founds](../founding.md) the cluster carries a roster at the release's own version. Every voter must have answered a call that older releases lack, and a member on an older release is told to upgrade.

**Considered.** Keeping the version of a roster that has outlived the lost log. A restore in the middle of an upgrade would then serve the old nodes, but it would need a second kind of founding, without an id.

**Cost.** If all voters are lost during an upgrade and restored on the new release, the other nodes must be upgraded before the next run.

**Test.** `FoundingTest.aFounderThatHasNotEnrolledHoldsNoVersionBack`.

Status: fixed
