# 2274. Input at the limits of characters is refused

**Found by** the tester of the manual.

**How it showed.** A note or a field's name of 1,000 characters got 413 if one was beyond the basic plane. A credential for ten calendar years got 400.

**Cause.** A verdict's note is counted in UTF-16 units, and by their messages so are the others. The longest life is 3,650 days.

**Fix.** Only the manual's figure for credentials. A verdict is checked in its constructor, so an older voter might not read a longer note; counting code points should wait for a cluster version.

**Test.** `CharacterLimitsTest`, expected to fail.

Status: open
