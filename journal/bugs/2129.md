# 2129: Drafts that are like a large block end the cell's owner

**Found by.** A tester of 46065827. Ten calls at once, each of 16 drafts that match 300,000 copies, exhausted a hub of 256 MB.

**Cause.** One search's hits were bounded, but not their sum. Each probe held its hits while it waited for the offices.

**Fix.** `ProbeRoom` lets 16 probes search at once. Each keeps its turn until it has reserved heap for its candidates and partners, out of an eighth of the spare heap. The others wait, so no answer changes. That also bounds the searches that a head asks of its slices.

**Cost.** Drafts with many candidates queue at a small owner, and once 16 wait for room, so do all others. Not timed.

**Not tried.** One search of a sliced cell may still bring its head the most hits of every slice.

**Test.** `StrainedChecksTest.anOwnerOutlivesManyDraftsThatMeetALargeBlock`. It fails without the fix. The tester's script and its control pass.

Status: fixed
