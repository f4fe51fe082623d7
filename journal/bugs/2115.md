# 2115: After the upgrade, a verdict holds on text that nobody judged

**Found by.** A tester of 46065827.

**How it showed.** Under 0.5.0 a confirmed record's `1` became `T`, which was the same token then, and the judged text was compacted away. The verdict held under the new tokeniser, which tells them apart.

**Cause.** By [856](856.md), a digest of the old revision vouched for the new.

**Fix.** It now vouches only if the new revision makes the very tokens that were judged. Otherwise the verdict is pending.
What stays: if `T` became `1`, the tokens are the judged ones, and the verdict holds. Nothing stored tells that from a record that always had `1`.

**Considered.** Leaving every such verdict pending would close this, and bring 856 back.

**Cost.** An older verdict also becomes pending if a record with such a value was rewritten harmlessly, and its judged text is gone.

**Test.** `RevisedTokeniserTest`, whose last case is marked as expected to fail.

Status: open
