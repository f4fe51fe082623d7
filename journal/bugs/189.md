# 189. One flipped bit cuts a lone voter's run log

**Found by** the tester of the core.

**How it showed.** A bit in an entry's length took back a run, a verdict and a setting, with no sign.

**Cause.** A length past the file's end passed for an unfinished write.

**Fix.** If the entry is intact with another value in one byte of its length, the file is damaged, and a lone voter refuses it.

**Tried or considered.** Searching for later entries finds none behind the last one.

**Cost.** None. A last file that is cut short, or zeroed from an entry's start, still passes on a lone voter.

**Test.** `SegmentFileTest` flips every bit. The tester's script exits 0.

Status: fixed
