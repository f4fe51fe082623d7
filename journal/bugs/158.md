# 158. A trial on long records sends each office megabytes

Found by: the stress tester.

How it showed: 2.96 MB, where about 400 KB are promised.

Cause: probes were bounded by number.

Fix: the voter measures what it would send, and draws fewer until that fits. Offices refuse a draw that is far too large.

Cost: long records give wider ranges, and the draw may be repeated. At least 16 probes are sent, however long.

Test: `LongRecordsTrialTest`, which fails without the fix. The script exits 0, with 426,782 bytes.

Status: fixed
