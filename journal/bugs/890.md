# 890: `load` counts too few changes after a lost answer

Status: fixed

**How it shows.** A load of 100 new records lost an answer, and reported 40 as new or changed. The next changed 112 and reported none. The records were right.
Lost answers to deletions gave the false warning that no record was found for those ids.

**Cause.** The counts were the sum of the office's answers. A batch that is sent again finds its first try saved, and truly changes nothing. With up to eight batches under way, one lost answer repeats them all.

**Fix.** A series of writes notes whether it has repeated a request. If it has, and some lines count as unchanged, `Recount` lists what the office has written or deleted since the file began, and counts the file's lines among that.
If that fails, the load says that its counts may be too low. The guards against undoing later changes still rest on the answers alone, which can only make them refuse more. `sync` prints its plan's counts, and uses the answers only as a lower bound.

**What else was considered.** An office could remember each answer, but a crash loses that with the answer. It could count against a sequence number that the request names, but an office of 0.5.0 refuses an unknown parameter.
Recounting whenever the sequence numbers do not add up would slow every reload of an office whose clerks are at work.

**Cost.** None without a repeat. After one, a listing of the written records, one more reading of the file, and a hash for each record.
A recount cannot see who wrote: it misses a record that somebody has replaced since, and counts an unchanged one that the load took over from `sync`, which gets a new version.
The first shows in the office's sequence numbers, and the load then says that its count may be too low.

**Tests.** `FeatureFaultsTest` found it on real processes, and `RecountTest` loses each of the first answers in turn.
