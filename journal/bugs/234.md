# 234. With many offices and kept runs, `erase` can never finish

Found by: a lead of the first testers, confirmed in a test.

How it showed: the entry that replaces 150 kept runs of 600 offices cannot be read back, so the log refuses it.

Cause: each run's facts have a line for every office, and all went into one entry.

Fix: they go in entries of about 512 KiB.

Cost: an erasure that breaks off between two entries may leave one run's counts of new and gone pairs uncorrected.

Test: `ResultReplacementTest`. It was not tried on real processes.

Status: fixed
