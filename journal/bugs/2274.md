# 2274: Input at the limits of characters is refused

**Found by.** The tester of the manual.

**How it showed.** A note or a field's name of 1,000 characters got 413 if one was beyond the basic plane. A credential for ten calendar years got 400.

**Cause.** Lengths were counted in UTF-16 units, and ten years as 3,650 days.

**Fix.** Notes, fields' names, searches and, in revision 2, what a role reads are counted in code points. A credential lasts up to 3,653 days. At first only the manual's figure was changed.

**Cost.** Until cluster version 4 a verdict's note is still counted in units, since an older voter could not decode a longer one.

**Test.** The three cases of `CharacterLimitsTest` failed before the fix.

Status: fixed
