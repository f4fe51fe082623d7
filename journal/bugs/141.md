# 141. `audit --sample 10000` on long records ends every office

Found by: the stress tester.

How it showed: 10 million tokens in one request ended offices with 1 GB, again after each restart.

Cause: the sample was bounded in records.

Fix: an office refuses a draw past its `TokenAllowance`, and the voter halves its choice. Offices scan half a million tokens at a time, and requests under way share a quarter of the voter's heap.

Cost: an office reads its records once for each half million tokens. An office of 0.4.0 ignores the allowance.

Test: `LongRecordsAuditTest` in 192 MB, which fails without the fix. The script exits 0.

Status: fixed
