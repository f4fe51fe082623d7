# 2275: Under postings, the profile `clusters` moves over a tenth

**Found by.** The tester of the manual. A first run of four offices with 50,000 records each moved 17.6% of the data, where signatures moved 3.1%.

**Cause.** Not traced.

**Fix.** None tried.

**Test.** `MovedShareTest`, expected to fail. The join's payload alone is 14.0% with three such offices, and 10.05% with two.

Status: open
