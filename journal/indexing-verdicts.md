# Indexing verdicts, and a first run on the leader's heap

All figures are from a busy machine (load 30 to 120 on 32 cores), with 8 cores for the voter, and one try unless a range is given. The result has 60 million pairs and 10 million verdicts, on a heap of 2 GB.

## The problem

Progress and findings took 0.9 to 1.4 s for a single auditor, and 11 s at first. Each call read the ids of all clusters of three or more, and every lapsed verdict. The first list by verdict after a start took 49 s.
After a run from nothing, the pass over all verdicts had not ended in 7 minutes: it searched all segments for each verdict, twice, on one thread.

## Steps

The figure is the 99th percentile of all calls of 50 auditors, who also give verdicts.

| Step | Outcome |
|---|---|
| Each segment keeps its marks, confirmed pairs and counts by office. Each run keeps where its fixes are. A background task follows new events | 45 ms when quiet, but **27 s** while the leader lapsed verdicts: its long tasks filled the common pool, and readers queued |
| Long passes get a pool of their own. A reader with an older view derives its own state, backwards, outside the lock | **7.9 s** during a verdict for 121,000 clusters. Each waiting reader undid the same events. This was a wrong guess: exactness for each view was not worth having |
| A reader takes the newest state, together with the view that it fits | 252 ms in the same test. But a start took 58 s, of which the index was over 120 s of CPU, in cache misses and page checks |
| The index is saved, 16 MB, and only when a start would have much to catch up on | Ready in 11 to 19 s. The first filter by a kind or score still took up to 2.2 s |
| Those filters scan a group of 256 packed numbers at a time, without a branch | That call takes 0.7 to 0.9 s, and the percentile after a start is 88 to 256 ms |

The saved index names the last event that it has, by number and hash, so the index of a log that was restored is not trusted.

The pass after a run from nothing now goes through the new clusters, where each subject is at hand, on all cores. What it does not meet there has no subject. With 27 million pairs and a million lapses it takes 71 s.
A retry for an absent office goes on with what is left; it used to search again.

## What is left

- Fixed findings are indexed anew for each run and after each start: 58 s of CPU for a million lapsed verdicts. A reader of progress who comes within those seconds waits.
- Exporting 132,000 fixes took 37 s, since each was searched for in 72 segments. It no longer is, and one takes 7.5 microseconds in a small result. That was not timed again on the large one.
- Fixes are listed by a hash, not by id, which would put all ids on the heap.

## A first run's heap

30 million pairs that share no record, with UUIDs, had 6.7 GB live at the peak, while the delta was built: the owners' pages, the offices' answers, a copy of the pairs, and the table of records.
Marking pairs in their pages, instead of copying them, let the same run publish in 6 GB, with four full collections. With 8 GB it needs none. An update's parts are also cut one at a time now, which was not measured alone.

Fitting 2 GB would mean keeping pages, answers and the table on disk. That was not built: a first run is rare, and the guide asks for 8 GB. A leader with too little heap exits, and the next meets the same run.
Building the 30 segments takes most of the 300 s, largely on one core.
