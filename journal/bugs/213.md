# 213. An interim result drops a pair of a block's corrected member

**Found by** the tester of the core.

**How it showed.** Its published pair with an absent office's record outside the block was missing.

**Cause.** Members of blocks were left out when the base's pairs were kept.

**Fix.** Their listed pairs are kept, and so are those inside the block if the record does not join it again.

**Cost.** Past a million pairs from blocks, those of further records that have left their block are not kept.

**Test.** `SignatureJoinTest.aBlocksMemberThatIsCorrectedKeepsItsPairsWithAnAbsentOffice`, which fails without the fix. The tester's script exits 0.

Status: fixed
