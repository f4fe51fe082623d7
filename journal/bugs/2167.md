# 2167. A trial with many labels on long records fails

**Found by** a tester of 46065827.

**How it showed.** 4,000 labels on records of 2 KB under `qgram:3` gave exit 9.

**Cause.** The tokens of all labelled records were asked for at once.

**Fix.** When an office refuses, the labels are scored in halves. All of them still count.

**Cost.** Such a trial moves more bytes, and offices read some records more than once.

**Test.** `LongRecordsTrialTest.allLabelsCountHoweverManyTokensTheirRecordsHave`.

Status: fixed
