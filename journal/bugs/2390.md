# 2390: A trial's questions give a recall and a precision far from the truth

**Found by.** A tester of 46065827. On 50,000 labelled persons, `trial --ask 100` gave a recall of about 0.9 where it was 0.50.

**Cause.** Questions come from each band of each rule in turn, and were then counted as an even sample. No question can be about a duplicate that lies under all bands. The precision of all rules together ignored the bands' sizes: the test's is 0.08, and was given as 0.38 to 0.58. An office also always named the first partner that it had stored.

**Fix.** `LabelledBands` weights each label by its band's pairs and by its chance of being asked. Recall is given as an upper bound, with a range from 0. With `--random-labels` the user states that the labelled duplicates are a random sample, and gets both ends.

**Considered.** Marking answers in the file would leave older files and exported worklists unmarked, and so trusted.

**Cost.** Whoever has a random sample must now say so. Ranges are wider.

**Test.** `TrialAccuracyTest`, which failed before the fix. `SuggestCommandTest` had expected one label to bound the precision of all bands. [The notes](../leads-memory.md) have the measured coverage.

Status: fixed
