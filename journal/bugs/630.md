# 630. A placeholder beside a real value kept two records apart

**How it showed.** Under `"same": [["phone", "mobile"]], "none": ["none"]`, a record with phone 5551 and mobile `none` was no pair with one that had only phone 5551. The oracle read `none` in the same way, so it agreed.

**Cause.** Placeholders only decided whether a field was missing. Beside another word they went into the tag.

**Fix.** A field that has all the words of a placeholder is read without them.

**Tried or considered.** Leaving out only a column whose whole value is a placeholder. Then `unknown`, `Roe` in two columns would no longer agree with `Roe, unknown` in one.

**Cost.** With the placeholder `John Doe`, the name `John Doe Smith` agrees with `Smith`. The pair must still reach the threshold.

**Test.** `AgreedWordsTest.aPlaceholderBesideARealValueCountsAsNothing`.

Status: fixed
