# 3202, 3203, 3503, 3504. A check misread its draft, and called the answer whole

**Found by** testers of 0.6.0, with the commands and in Chromium.

**How it showed.** A row that was loaded with `--dates dmy` had no partner when it was checked (3202). With `dob` for `born`, `check` printed no partner and "Whole" (3203), and the page named a role, which is no field (3504). Under four rules, two records were "8 partners" (3503).

**Cause.** The options of a load never reached the node. Only `--json` showed a skipped rule, and nothing knew the office's fields. The page counted rows.

**Fix.** See [How a draft is read](../drafts.md). Every answer names its skipped rules, by the office's columns. The page has a row for each of the office's fields, and one for each partner.

**Cost.** A draft with an extra field is not whole if it also lacks one that a rule reads. The first opening of the form after a start reads all the office's records.

**Test.** `DraftReadingTest`, two cases of `CheckCommandTest`, and `CheckPageTest.theFormOffersTheOfficesFieldsAndShowsEachPartnerOnce`.

Status: fixed
