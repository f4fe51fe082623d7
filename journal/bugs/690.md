# 690. One record's tokens can be too long to unpack

**How it showed.** A record of 256 KB in which squared katakana alternate with Hangul syllables has 350,730 9-grams. With the tag of a `same` rule they take 17.06 MiB, and no message's text was unpacked beyond 16 MiB.
By the code, a run that needs them as text would wait until its deadline. A run on 32 such records missed a deadline of 60 s before the fix, on a busy machine, and met one of 150 s after it. No answer is wrong.

**Cause.** An answer holds at least one token set, whatever its size. The bound on that size was not worked out again when tags were added.

**Fix.** Senders keep their budget of 16 MiB, and readers take 32. The most is about 26 MiB: 87,000 characters that each fold to six, and 51 bytes for each 9-gram.

**Not chosen.** Sending a tag once for a whole set. That would change several layouts, and compression already removes the repeats.

**Cost.** None for other records.

**Test.** `PackingTest`.

Status: fixed
