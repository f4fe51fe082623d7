# 2123: An office needs more heap each night

**Found by.** A tester of 46065827. With two million records and 192 MB, it exited in night 9.

**Cause.** Each record rewritten with the same tokens keeps an alias, and every night decoded and copied them all.

**Fix.** Aliases lie on disk in chunks of 65,536, and are read one at a time.

That was not enough: the script still failed in two tries of three, in nights 16 and 18. The one stack taken was in the store's compaction, which builds a second index beside the first. The first guess was a fragmented heap, and the table of ids was sharded. That was undone: the heap had really been full, and two sharded tables of 32 MB did not fit 80 MB. Instead `PagedLongMap` keeps the store's deaths in sorted pages, in place of a hash table.

**Cost.** An office's join manifest has version 4. Older ones are read without a resend, but an office that goes back to an older release sends its signatures again. A compaction still holds a second index, which limits.md now counts. Not timed.

**Test.** `AliasesTest` and `PagedLongMapTest`. The tester's script then passed four times of four, and its control once.

Status: fixed
