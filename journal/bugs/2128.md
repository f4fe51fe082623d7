# 2128: One call with many partners ends the asking office

**Found by.** A tester of 46065827. 100 drafts, each with 1,000 partners under each of ten rules, exhausted an office of 256 MB.

**Cause.** `Asker` holds every partner of a call, `CheckEndpoint` copies them, and neither reserves heap first.

**Fix.** Each search keeps only its best 1,000 partners, and hands them to an `AnswerSpool`. Beyond 64 KB a call, that is a file without a name, from which the answer is streamed one record at a time.
The searches of all calls share a quarter of the heap. The asker reads its own candidates in rounds, and stops once the answer is cut, as an owner does.
A refusal alone would have failed `check`, which chooses its own batches.

**Cost.** A large answer needs room on the disk, counts as a download, and takes one entry of the trail for about every 16,000 partners. An office of 256 MB makes 32 searches at once.

**Test.** `StrainedChecksTest.anOfficeOutlivesACallWithManyPartners`, which failed before, and no longer accepts a refusal.

Status: fixed
