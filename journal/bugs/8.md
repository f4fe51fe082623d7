# 8. An interim result drops a published pair after one office has lost `work`

**Found by** the check of the known issues.

**How it showed.** With one office away and the other afresh, their published pair was missing.

**Cause.** All of the base's records of an office that is afresh were dropped, and the absent office could not verify the pairs again.

**Fix.** Such an office's published pairs with offices that have given no cutoff are listed as of the base.

**Tried or considered.** Keeping them with every office that the result lacks gave false pairs, which `OverlappingRunsTest` caught: once both have a cutoff, the pair must be as of that, and the office cannot say which of its records have changed since the base.

**Cost.** Not measured. Each interim result reads the published pairs of the offices that are afresh.

**Test.** `SignatureJoinTest.aPairWithAnAbsentOfficeOutlastsTheOthersWorkingFiles`, which fails without the fix. `known_W3_interim_drops_a_published_pair` exits 0.

Status: open, where the absent office left after giving its cutoff, or the other has ever accepted a loss. `aPairOutlastsLostWorkThoughTheAbsentOfficeGaveItsCutoff` shows the first. An office that is afresh would have to say which of the base's records it still has unchanged.
