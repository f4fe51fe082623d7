# 856: The upgrade leaves verdicts pending for good

Status: fixed

**How it shows.** Under 0.5.0 a pair is judged, one of its records is rewritten with the same tokens, as when only a field that does not count changes, and the judged text is compacted away. The verdict holds.
From the first run after the upgrade it is pending, and stays so. Its findings leave the clerks' lists, and a distinct pair becomes an entity. No release had this.

**Cause.** The upgrade brings a new revision of the tokeniser. The stored digests are of the old one, and equal tokens of one tokeniser do not vouch for another's. But an admin can take back a change of tokeniser, and nobody can take back a revision.

**Fix.** Once the judged text is gone, a verdict holds wherever it would have held without the new revision. While an office has that text, it is compared under the new one, as before.

**Cost.** A rewrite that only the new revision can tell from a text that is gone, such as `T` for `1`, leaves the verdict standing, as 0.5.0 did.

**Tests.** `ReleasedFilesTest.aVerdictOutlastsANewTokeniserRevisionThoughTheJudgedTextIsGone`, in which a real edit still ends a verdict.
