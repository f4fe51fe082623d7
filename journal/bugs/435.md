# 435. Past what is stored, a fixed finding names any member of its cluster

Found by: the work on [428](428.md), and shown with real nodes in one JVM.

How it shows: a record with 17 partners is fixed, and an auditor then clears the pair that its finding names. The finding now names a member that it never matched.
By the code, so can one beyond the first 5,000 such records of a cluster, or of a lapse that 0.4.0 logged. The finding's state is not affected by which member it names.

Cause: one partner is stored for such a record, and the run with its pairs need not be kept.

Fix: a finding names a partner only if that is stored, or the verdict was on a pair. Otherwise `other_office` and `other_id` are null, the page says "a member of its cluster", and an export leaves them empty.

Considered: looking the partner up in the last run in which the verdict held. That run is not kept for ever, so the finding would change with age. All pairs of a cluster do not fit in the log.

Cost: a client of `GET /v1/findings` must accept null there.

Test: `FindingsTest.onceThatPairIsClearedItNamesNoneThatItMayNeverHaveMatched`, which fails on 0.5.0. It replaces a test that demanded a true partner.

Status: fixed
